# A single payment was taken for a batch

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** A prepared payment of psycopg read `unclear` if its last line was `RETURNING *`, and its lookup closed the connection.

**Cause.** [The marks of a pgJDBC batch](postgres-batch-with-keys-reads-committed.md) included that line, and nothing that named the driver.

**Fix.** The server now looks at the name of each statement that is bound to the unnamed portal. pgJDBC's are `S_` and a number. That takes the place of the last line.

**Cost.** A lookup in the table of portals for each `Bind`, which was not measured.

**Tests.** `tests/fixed-bugs/postgres-single-payment-is-taken-for-a-batch.py`.
