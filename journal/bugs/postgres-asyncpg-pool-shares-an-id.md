# asyncpg's pool gave one ID to two payments

**Found by** an independent test of clients.

**Problem.** A payment timed out before it was sent. The pool's next user got its ID, which then read `committed`.

**Cause.** That pool resets by `RESET ALL`, and only `DISCARD` spent an ID.

**Fix.** The client's own `RESET ALL` spends it too.

**Cost.** A client that resets between its question and its payment reads `unclear`.

**Tests.** `tests/fixed-bugs/postgres-asyncpg-pool-shares-an-id.py`.
