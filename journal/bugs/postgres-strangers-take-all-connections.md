# On PostgreSQL, callers without a password locked everybody out

**Found by** an independent test of rights.

**Problem.** 110 sockets that began a login and sent no password kept all clients out, and status said healthy.

**Cause.** The server gives a connection to each caller before it has proved anything, for up to a minute.

**Fix.** A login that has waited two seconds for its client is dropped as soon as another is refused for lack of a connection. Status names a run of such refusals.

**Cost.** The client whose refusal clears the way must try again. Strangers who call again at once still compete with clients, since the server has no queue apart from its connections.

**Tests.** `tests/fixed-bugs/postgres-strangers-take-all-connections.py`.
