# A finished batch read `pending`

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** After psycopg's `executemany` of 20 payments, another role's lookup said `pending` while the connection idled. The same role's aborted the next user's payment.

**Cause.** Any batch of over 16 statements was taken for a part, so its attempt never ended.

**Fix.** Such a batch still reads `unclear`. But its attempt goes on only if pgJDBC may have cut it: its statement is unnamed or has that driver's name, and it returns rows or has over 128 statements.

**Cost.** A finished batch that has those marks still holds its ID until the session's next commit. A driver that cuts batches under other names would end the attempt with its first part. We know of none.

**Tests.** `tests/fixed-bugs/postgres-finished-batch-reads-pending.py`.
