# A client that stopped reading kept a PostgreSQL replica from taking over

**Found by** an independent test of PostgreSQL's members.

**Problem.** With such a client on each replica, replay stood still after a vacuum, and no member took over from a crashed primary.

**Cause.** Replay cancels a query that is in its way, but a session that waits to write to its client heeds no cancel.

**Fix.** The tap of a standby ends a session that has waited to write for a second while replay was waiting for it. If replay waits for a hold on a page, the server does not say whose, so every such session with a snapshot is ended.

**Cost.** In that last case a stalled reader can be ended that was not itself in the way.

**Tests.** `tests/fixed-bugs/stalled-reader-stops-a-failover.py`.
