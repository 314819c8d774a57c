# An `IMMUTABLE` function was refused after `synod_wait`

**Found by** an independent test of the fix that brought it in.

**Problem.** Its `SELECT` of no table got 0A000 on a replica that lagged.

**Cause.** It runs under the caller's old snapshot, and every query under that was refused.

**Fix.** Only a query that names a table is.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-wait-refuses-an-immutable-function.py`.
