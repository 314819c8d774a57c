# Two statements of an administrator kept a PostgreSQL cluster from recovering

**Found by** an independent test of the runbooks.

**Problem.** After `ALTER ROLE synod_store NOLOGIN` no member could be rebuilt. After `pg_wal_replay_pause()` the replica never took over.

**Cause.** The store's role was an ordinary superuser. And a stock standby ends a pause when it is promoted, but a member is promoted only once it has replayed the whole log.

**Fix.** A statement that drops or renames that role, or takes away its login, superuser or replication, is refused. The tap ends a pause unless another member is the primary and this one admits sessions.

At first the library also ended the server's own pause for a limit that is too low, in a standby that was being adopted. That server then stopped, and `raised-limit-stalls-the-adoption.py` failed. Now only a member's store asks for it, and only once it has let sessions in.

**Cost.** A superuser who writes `pg_authid` directly is not stopped. A role that was barred earlier stays so.

**Tests.** `tests/fixed-bugs/postgres-admin-statements-disarm-the-cluster.py`.
