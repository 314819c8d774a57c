# An event that outlives its primary holds up that member's log

**Found by** an independent test of schema changes.

**Problem.** The former primary applied nothing until the event had ended.

**Cause.** An event's thread never logs in, so it was not among the sessions that end with a role.

**Fix.** Stopping the scheduler also kills each thread that the server marks as an event's.

**Cost.** A long event is cut off by a switchover, as a client's request is.

**Tests.** `tests/fixed-bugs/event-on-a-former-primary-holds-up-the-log.py`.
