# `synod tail --follow` skipped commits after a force

**Found by** an independent test of clients and connectors.

**Problem.** A tail printed five commits, which a forced recovery then lost. It stayed alive, and never printed the five new commits that reused those positions.

**Cause.** It subscribed again by position alone. Stores and backups ask the epoch table whether their last transaction is still in the log, and the tail did not.

**Fix.** It asks too, at each new subscription and before the first transaction of another epoch, and fails with what to do. The second question is needed because a force can fall between the first and the subscription.

**Cost.** One more request for a status at each subscription, which is every 3 s on a quiet log. It cannot check a position from `--from` against a force that came before it started.
At first it missed a later force too, until it had printed something. It now fails unless the epoch in which it started went on up to that position (`resumed-tail-skips-commits-after-a-force.py`).

**Test.** `tests/fixed-bugs/tail-skips-commits-after-a-force.py`.
