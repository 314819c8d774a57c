# A key on a virtual column split a binlog replica

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** `ALTER IGNORE TABLE ... ADD UNIQUE` on a virtual `DATE(timestamp)` kept other rows on a replica than in the cluster.

**Cause.** Members fill such a key in the server's time zone. A stock replica takes the statement's, which is also needed for the rest of the change.

**Fix.** A change that is not instant is refused if the table has a key whose value depends on the zone, and the session's zone is not the server's. `SYSTEM`, `+00:00` and `UTC` count as one.

**Cost.** Such a session must first set `time_zone = DEFAULT`.

**Tests.** `tests/fixed-bugs/unique-key-in-a-zone-splits-a-binlog-replica.py`.
