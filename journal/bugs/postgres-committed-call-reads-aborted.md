# On PostgreSQL a `CALL` that had paid read `aborted`

**Found by** an independent test of what SQL sessions see.

**How it showed.** A procedure ended an empty transaction, and then paid into a table with `DEFAULT synod_txn_id()`.

**Cause.** Any call of `synod_txn_id()` drew a new ID over a spent one, so no commit was named as the sequel.

**Fix.** Only a query draws over a spent ID, and only if its request has begun no write and no stored program since the client last ended a transaction. Everybody else gets the old ID, which the session then keeps.

**Not chosen.** A trial demanded that the call be a column of the client's query. That lets a hidden retry of `SELECT synod_txn_id(), pay()` through, and shuts out `SELECT * FROM synod_txn_id()`.

**Cost.** A program that asks through a function of its own gets the same ID again after a failure outside `BEGIN`, and its retry reads `unclear`.

**Tests.** [The script](../../tests/fixed-bugs/postgres-committed-call-reads-aborted.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
