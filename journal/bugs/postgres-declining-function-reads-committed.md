# A payment that a function declined read `committed`

**Found by** an independent test of PostgreSQL's transaction IDs. With autocommit on, `SELECT pay(500)` returned before its first write. The connection's next user asked for an ID, got the same one, and paid.

**Cause.** Only the start of a write spent an ID.

**Fix.** A volatile function that is neither built in nor Synod's spends it too. That holds even if the same statement draws the ID, as `SELECT synod_txn_id(), pay(500)` does.

**Cost.** The server cannot tell a check before a payment from a declined payment. So a payment reads `unclear` if a volatile function ran outside `BEGIN` between its ID and itself, or fetched that ID.
Declaring the function `STABLE` restores the definite answer. Setting up a user's function takes two more lookups in the catalog's cache.

**Tests.** `tests/fixed-bugs/postgres-declining-function-reads-committed.py`, and `postgres-id-tells-the-truth-in-every-shape.py` beside it.
