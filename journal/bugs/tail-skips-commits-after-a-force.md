# `synod tail --follow` skipped commits after a force

**Found by** an independent test of clients and connectors.

**Problem.** A tail printed five commits, which a forced recovery then lost. It stayed alive, and never printed the five new commits that reused those positions.

**Cause.** It subscribed again by position alone. Stores and backups ask the epoch table whether their last transaction is still in the log, and the tail did not.

**Fix.** It asks too, at each new subscription and before the first transaction of another epoch, and fails with what to do. The second question is needed because a force can fall between the first and the subscription.
The first attempt went by the last printed transaction. Its tester showed that a tail which was resumed with `--from` has none, so it now goes by the latest epoch that it has seen.

**Cost.** One more request for a status at each subscription, which is every 3 s on a quiet log. It cannot know of a force from before it was started.

**Tests.** `tail-skips-commits-after-a-force.py` and `resumed-tail-skips-commits-after-a-force.py` in tests/fixed-bugs.
