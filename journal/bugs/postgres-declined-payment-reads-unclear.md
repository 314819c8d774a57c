# A declined payment read `unclear`

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** With autocommit on, a guarded `UPDATE` matched no row. The connection's next commit made its ID `unclear`.

**Cause.** A session kept every spent ID, in case its driver tried again in silence. But drivers retry only after errors.

**Fix.** A request that ends with the count of a write, outside a transaction, lets a spent ID go. MariaDB has the same rule. A statement that [may be a row of a batch](postgres-batch-with-keys-reads-committed.md) does not, since more may follow.

**Cost.** A client that sends a second write under the same ID, with no `BEGIN`, reads `aborted` for the first. It would have read `committed` for the first if that had matched a row.

**Tests.** `tests/fixed-bugs/postgres-declined-payment-reads-unclear.py`, `tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py`.
