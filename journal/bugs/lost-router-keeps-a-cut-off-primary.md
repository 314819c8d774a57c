# A router whose machine was lost kept a cut-off primary in place

**Found by** an independent test of cut links.

**Problem.** One of two routers lost its machine. When the primary was later cut off from the other, and from the only other store, nothing committed.

**Cause.** The log nodes counted the dead router as content until TCP gave it up, after about 15 minutes. Keepalive does not run while heartbeats are unacknowledged.

**Fix.** A log node closes a router's connection once a heartbeat has gone unacknowledged for 3 s.

**Cost.** A router behind a link that drops everything for 3 s must connect again.

**Tests.** `tests/fixed-bugs/lost-router-keeps-a-cut-off-primary.py`, which failed at 92187778.
