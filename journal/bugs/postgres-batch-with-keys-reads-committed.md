# A batch that returns its keys read `committed` after its first row

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** With autocommit on, `RETURN_GENERATED_KEYS` and a `text` column, pgJDBC sends a Sync after each row. After a crash the ID read `committed`, with 5 rows of 10.

**Cause.** The first row is a transaction of its own, and the server took it for a single payment.

**Fix.** We first held that the two cannot be told apart. But the driver parses a batch's statement in an earlier request, has each row's portal described, and adds a last line `RETURNING *` or `RETURNING "id"`. A write with all three marks and no `BEGIN` reads `unclear`.
A lower limit than 16 statements does nothing, since the first part has one. Withdrawing `committed` later changes an answer that somebody may have read. `unclear` for every write that returns rows would take the definite answer from ordinary payments.

**Cost.** This knows one driver's habits. A batch with a `RETURNING` of the client's own has only two of the marks, as a single prepared statement of libpq has, and its ID still spoke for the first row. Such a statement of libpq read `unclear` if it ended in that very line. [The statement's name mended both](postgres-batch-with-its-own-returning-reads-committed.md).

**Tests.** `tests/fixed-bugs/postgres-batch-with-keys-reads-committed.py`, and `postgres-single-payment-with-keys-reads-committed.py` beside it.
