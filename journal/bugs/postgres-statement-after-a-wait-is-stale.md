# On a PostgreSQL replica, the statement after `synod_wait` was stale

**Found by** an independent test of clients.

**Problem.** At `READ COMMITTED`, a function ran the body that the awaited position had replaced. A `STABLE` function that waited read the old row.

**Cause.** The server takes in changed definitions only as a transaction starts or locks a table. And a `STABLE` function's statements share one snapshot at every level.

**Fix.** The wait takes them in. A query that starts with the very snapshot of the wait gets 0A000 if that lacks the position.

**Cost.** Such a function must now be `VOLATILE`, or follow the wait.

**Tests.** `postgres-statement-after-a-wait-is-stale.py`.
