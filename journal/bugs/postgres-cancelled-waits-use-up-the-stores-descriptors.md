# Cancelled waits used up the store's descriptors

**Found by** an independent test of the fixes to `synod_wait`.

**Problem.** Each cancelled `synod_wait` kept a descriptor of the store until its own limit, so any user could make the store fail.

**Cause.** A session ended its call by closing its half of the socket. The store could then not see it leave.

**Fix.** The session leaves the socket open, and the store gives a call up when that closes. A session closes a cancelled call with its next one, so it holds one at most.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-cancelled-waits-use-up-the-stores-descriptors.py`.
