# A batch that returns its keys reads `committed` after its first row (open)

**Found by** an independent test of PostgreSQL's transaction IDs. With autocommit on, `RETURN_GENERATED_KEYS` and a `text` column, pgJDBC sends a Sync after each row. After a crash the ID read `committed`, with 5 rows of 10.

**Why the server cannot mend it.** The driver waits for each answer before it sends the next row. Up to the first commit the server therefore gets what a single payment would send, and the primary can crash just then.
The two must get the same answer, and a single payment must read `committed`.

**Considered, and not tried.** A lower limit than 16 statements does nothing, since the first part has one. Withdrawing `committed` at the session's next commit changes an answer that somebody may have read, and misses a crash between two rows.
`unclear` for every write with autocommit on that returns rows would take the definite answer from ordinary payments.

The manual says that the ID speaks only for the first part, and to send batches inside a transaction. `tests/known-bugs/postgres-batch-with-keys-reads-committed.py` shows it.
