# The readers' port let a dropped account in at a stalled replica

**Found by** an independent test of the fixes for rights.

**Problem.** With a replica's log node frozen, 9 of 20 logins after a `DROP USER` read rows there.

**Cause.** A replica that knows itself to be behind waits only 250 ms [before it greets](dropped-account-logs-in-at-the-readers-port.md). The router passed over one only after a second.

**Fix.** A member that has not caught up sets `SERVER_QUERY_WAS_SLOW` in its greeting, and the readers' port passes over it. A longer wait would have done too, but would slow the operator's logins at such a member.

**Cost.** Those readers go to another replica, or to the primary. Until both router and store are upgraded, all is as before.

**Tests.** `tests/fixed-bugs/readers-port-admits-a-dropped-account-at-a-stalled-replica.py`.
