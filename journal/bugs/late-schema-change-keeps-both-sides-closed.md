# A late schema change kept both sides closed

**Found by.** An independent test of moving in.

**Problem.** Writes stopped for the 20 s that the cluster took to repeat it.

**Cause.** The cut-over first ran the change, without a limit, and only then gave up because of it.

**Fix.** While writes are stopped, it gives up as it reads the change.

**Cost.** None.

**Tests.** `tests/fixed-bugs/late-schema-change-keeps-both-sides-closed.py`.
