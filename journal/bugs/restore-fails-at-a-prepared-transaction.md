# No restore while prepared transactions held many locks

**Found by** an independent test of backups.

**Problem.** With 10,000 locks in a prepared transaction, a PostgreSQL restore failed with "out of shared memory", whatever the options said.

**Cause.** The restore's last server had four connections, and the table of locks is sized by that number.

**Fix.** It now [has the options of a member](verified-backup-cannot-be-restored.md). Raising `max_locks_per_transaction` in place of the connections would have become every member's minimum.

**Cost.** None beyond that fix's.

**Test.** `tests/fixed-bugs/restore-fails-at-a-prepared-transaction.py`.
