# Idle readers kept writers out of a promoted PostgreSQL replica

**Found by** an independent test of PostgreSQL under load.

**Problem.** After a failover or a switchover, writers got 53300 for as long as a pool of readers stayed idle.

**Cause.** A session that had outlived its member's role was closed only at its next answer, so an idle one kept its connection.

**Fix.** Each slot has the door by which its session came in, and the tap ends every session of an earlier door.

**Cost.** The tap reads all slots ten times a second. The library and the store must be of the same build, as ever.

**Tests.** `tests/fixed-bugs/postgres-idle-readers-keep-writers-out.py`, `tests/fixed-bugs/idle-readers-fill-the-new-primary.py`.
