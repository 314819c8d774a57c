# A request that had committed on a foreign server ended in 57014

**Found by** an independent test of clients.

**Problem.** That code tells the client that it may send the request again.

**Cause.** Only a transaction with a local xid counted as a commit.

**Fix.** One that has written to a foreign table or used `dblink` counts too.

**Cost.** A request that has only read through `dblink`, commits and then fails gets 08007.

**Tests.** `tests/fixed-bugs/postgres-foreign-commit-ends-in-57014.py`.
