# An ID read `forgotten`, and then committed

**Found by** an independent test of the log.

**Problem.** A session held an ID for longer than outcomes are kept. A lookup said `forgotten` while its payment was open, and the payment then committed.

**Cause.** `forgotten` was given without a fence.

**Fix.** It now needs what `aborted` needs: a position beyond which the ID cannot appear, and all outcomes up to there.

**Cost.** An old ID of the open epoch reads `pending` while its primary cannot be reached.

**Tests.** `tests/fixed-bugs/forgotten-turns-into-committed.py`.
