# On PostgreSQL, a power cut soon after a change of primary cost the replicas their rows

**Found by** an independent test of the core.

**Problem.** After a switchover to a member that was amid a spread restart point, a power cut that tore one page made each other member give up its rows. With the primary's disk lost too, no copy was left. A base backup or a rebuild from such a replica began at the same point, and had the same gap.

**Cause.** A promoted server logs whole pages from its own last restart point on, until its first checkpoint begins. That waits for the running restart point, for up to 4.5 minutes. Members with a later checkpoint got changes with no image before them.

**Fix.** As replay ends, the library raises the point for whole pages (`XLogCtl->Insert.RedoRecPtr`) to the end of replay. Each start checks that private layout.

Raising `XLogCtl->RedoRecPtr` too was rejected by reading: the running restart point would take it up whenever it writes WAL, and at its end remove the WAL from which the member itself replays.
The checkpointer can still take up the raised point by inserting a record, which it does for `archive_timeout`. So while its private copy is ahead of the control file, it keeps all WAL.
Hurrying the restart point, or keeping the door closed until the first checkpoint, would cost failover time or a burst of writes.

**Cost.** Between a promotion and the start of its first checkpoint, the first change to each page logs all of it once more. This was not measured.

**Tests.** `tests/fixed-bugs/postgres-power-cut-after-a-switchover-costs-the-rows.py`, and `postgres-restart-point-removes-its-own-wal.py` beside it for the guard.
