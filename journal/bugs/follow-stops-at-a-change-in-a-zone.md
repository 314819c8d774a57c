# `synod follow` stops at a change in a time zone

**Found by** an independent test of the refusals that protect binlog replicas. It is open.

**Problem.** `synod follow` stops at an `ALTER TABLE` from a session with its own `time_zone`, or with a `SET STATEMENT` such as `div_precision_increment`.

**Cause.** The cluster refuses those because a stock replica of its binlog would run them otherwise. The advice to send them in another way came too late: the old server had run them.

**What failed.** We exempted the follower from these two refusals, and the script passed. An independent test of that fix found two wrong answers, so it was undone. Under `SET STATEMENT div_precision_increment` every member filled a column with other digits than the old server had. And a binlog replica that was seeded before the cut-over missed a row through its index. A stop that names `--skip` is the lesser harm.

**Tests.** The script of this name in `tests/known-bugs`. `followed-change-fills-a-column-otherwise.py` and `followed-change-misleads-a-binlog-replica.py`, in `tests/fixed-bugs`, guard against the failed fix.
