# The ID of a pgJDBC batch read `committed` for its first part

**Found by** an independent check of clients' records. After a crash, 767 of 1,000 payments existed.

**Cause.** With autocommit on, the driver commits a long batch after each 255 statements or so. The server cannot tell that from the batch's end.

**Fix.** A transaction of over 16 bound statements that no `COMMIT` ends reads `unclear`. A limit of one would take the definite answer from a plain payment of a few statements.

**Cost and limit.** A whole batch of that size reads `unclear` too. A driver that cuts a batch into still smaller parts looks like a client that sends separate transactions, and the ID speaks for the first.

**Test.** [The script](../../tests/fixed-bugs/postgres-split-batch-reads-committed.py).
