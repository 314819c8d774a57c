# A query inside a snapshot waited for a majority if it called `ROUND()` or `synod_snapshot()`

**Found by** an independent test of the fixes for strong reads.

**Problem.** On a replica that was cut off, such a query got 1205 after 5 s, though its snapshot could be read.

**Cause.** A stored function's definition is outside the snapshot, so its call waits. All but a few names were taken for those.

**Fix.** The list has about 90 more built-in functions, and Synod's own. A name with a database before it, or a blank behind it, still counts as a stored function.

**Cost.** A rare built-in function still waits.

**Tests.** `tests/fixed-bugs/snapshot-cannot-tell-its-position-without-a-majority.py`, and the unit test in `excuses.rs`.
