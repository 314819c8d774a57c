# A slow login passed the closing of PostgreSQL

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**Problem.** A login began before the closing and ended after it. Once the old server was promoted, it acknowledged that session's write.

**Cause.** A backend has the settings of its start until it has logged in, and `pg_stat_activity` does not show it until then.

**Fix.** Once the cluster has taken over, the command lists the postmaster's children in `/proc`, through SQL. It waits until each one that is no session yet has gone or become one, and ends the sessions.
If they cannot be listed, it waits for twice `authentication_timeout`, after which the server has ended them itself.

**Cost.** The cluster takes writes as soon as before. The command returns later if a login stalls, by up to two minutes with the default limit. A promotion before it has returned is not covered.

**Tests.** The script of this name in `tests/fixed-bugs`.
