# On PostgreSQL, status said healthy while nothing could commit

**Found by** an independent test of the runbooks.

**Problem.** While all writers waited for one lock, or all connections were taken, status, `/health` and the alert showed nothing.

**Cause.** The store sees only commits that have reached the WAL, and this engine reported no other cause.

**Fix.** The tap looks for clients that wait for a row or a table, and for refused logins, and times both from the last commit of a session. The log's position would not do, since the server writes WAL of its own.

**Cost.** The tap reads each client's entry ten times a second. Waits for advisory locks do not count, since programs wait for those on purpose.

**Tests.** `tests/fixed-bugs/postgres-status-misses-held-up-writes.py`.
