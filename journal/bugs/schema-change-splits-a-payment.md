# Half a payment committed after a schema change had aborted the other half

**Found by** an independent review of the manual's caveats.

**Problem.** A client debited, wrote a note whose error it ignored, credited and committed. An index was added after the debit, and the credit committed alone.

**Cause.** The server gives 1213 once, and leaves the transaction. On a stock server no schema change aborts anybody.

**Fix.** The session remembers an abort of a transaction that an earlier request had left open. No rows commit, and `COMMIT` fails, until the client sends `ROLLBACK`, `COMMIT`, `BEGIN` or `SET autocommit = 1`. A request whose text has such an end counts even if it fails before that, or a pool's next user would be refused. Reads go on, since drivers send them by themselves. InnoDB's own deadlocks are as on a stock server.

**Cost.** With autocommit off, a retry without `ROLLBACK` gets one more 1213 at its `COMMIT`.

**Tests.** `tests/fixed-bugs/schema-change-splits-a-payment.py`.
