# A dump with routines or events failed at its end, once its replica lagged

**Found by** an independent test of the fixes for strong reads.

**Problem.** `mariadb-dump --single-transaction --routines` got 1205 for `SHOW FUNCTION STATUS`.

**Cause.** Its text was excused, but the check before each table saw a read of `mysql.proc`, which has no snapshots.

**Fix.** After `WITH CONSISTENT SNAPSHOT`, a `SHOW` passes that check for the server's own tables. Two attempts failed, which asked the server for the snapshot and for the kind of statement: it hides both while it reads those tables. A call of a stored function still waits.

**Cost.** None.

**Tests.** `tests/fixed-bugs/dump-of-routines-dies-once-its-replica-lags.py`.
