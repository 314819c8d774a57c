# A prepared batch of inserts under `LOCK TABLES` got OK, and lacked its rows

**Found by** an independent test of the fixes for batches.

**Problem.** A view had been made or replaced since the preparation. With autocommit no row was there, and without it the first was missing. A stock server loses the first too.

**Cause.** A debugger showed it. `is_locked_view` finds the view outdated and sets 1615, but reports success. The insert locks its tables, takes its first row of values, and only then fails.
The server prepares it anew, and runs that for the other rows. But the rollback has ended wsrep's transaction, so with autocommit their commit fails, and no error is raised.

**Fix.** InnoDB refuses to start a statement that has 1615 already. It so fails before it takes a row or joins a transaction, and the new one inserts every row.

Failing every such batch was the first idea. It was not built, since the statement would stay outdated in its driver's cache.

**Cost.** One look at the statement's error for each table that is used under `LOCK TABLES` or in a function.

**Tests.** `tests/fixed-bugs/reprepared-insert-loses-its-rows.py`.
