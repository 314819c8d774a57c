# A pool's next payment committed under the ID of one that was rolled back

**Found by** an independent test of clients.

**Problem.** With autocommit off, a client took an ID, and called `rollback()` before its first table. HikariCP's next user got the same ID.

**Cause.** Connector/J sends no `ROLLBACK` unless the server says that a transaction is open.

**Fix.** `SET autocommit = 1` makes such an ID doubtful. A pool that keeps autocommit off sends nothing at all: `tests/fixed-bugs/manual-pool-shares-an-id.py`. [A later fix](manual-pool-shares-an-id.md) says that a transaction is open. A pool then spends an ID that was fetched ahead, so the recipe of one round trip keeps its connection.

**Cost.** A client that takes an ID, turns autocommit on and then pays reads `unclear`.

**Tests.** `tests/fixed-bugs/jdbc-rollback-leaves-the-id-in-the-pool.py`.
