# A full router swallowed PostgreSQL's requests to cancel

**Found by** an independent test of clients.

**Problem.** At its `max_connections` a router answered a request to cancel with 53300, which no driver reads. The statement ran on and committed.

**Cause.** The router read the first message only so that the client would show the refusal, and did not look at it.

**Fix.** A request to cancel needs no session, so a router that would refuse the connection sends it to every member.

**Cost.** A short connection to each member for each such request.

**Tests.** `tests/fixed-bugs/full-router-swallows-a-cancel.py`, which failed at 92187778.
