# A failed schema change read `committed` after 10,000 later failures

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** Members list the last 10,000 void changes. A chosen ID that was not in the list read `committed`.

**Cause.** The list did not say that it had dropped anything.

**Fix.** It begins with a mark for the highest ID that it has dropped. A chosen ID up to that mark reads `forgotten`, unless it is listed. The mark is written as a sequel, so the last release reads the file and ignores it. A list without a limit was weighed and dropped, since each failure rewrites it and each status carries it.

**Cost.** A payment that is older than 10,000 failed changes reads `forgotten` too.

**Tests.** A unit test of `VoidChanges`, and `tests/fixed-bugs/dropped-void-change-reads-committed.py`, which pads the list by hand. `old-failed-change-reads-committed.py` sends all 10,001 changes. Its one run with the fix, on a loaded machine, did not end within 10 minutes.
