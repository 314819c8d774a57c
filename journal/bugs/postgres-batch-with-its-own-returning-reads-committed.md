# A batch with its own `RETURNING` read `committed` after its first row

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** pgJDBC committed it row by row. After a crash the ID read `committed`, with 5 rows of 10.

**Cause.** Without the line that the driver adds for keys, a row had only two of [the marks](postgres-batch-with-keys-reads-committed.md), as a prepared statement of libpq has.

**Fix.** The server now looks at the name of each statement that is bound to the unnamed portal. pgJDBC's are `S_` and a number. With that name the two marks are enough, since the driver has a prepared statement's rows described again only in a batch.

**Cost.** Such a batch reads `unclear`, even if it has one row.

**Tests.** `tests/fixed-bugs/postgres-batch-with-its-own-returning-reads-committed.py`.
