# A parallel dump of a replica holds parts of transactions

**Found by** an independent test of backups and dumps. It is open.

**Problem.** `mydumper --lock-all-tables` at a replica exited with 0, and its balances did not add up.

**Cause.** It locks the tables in one session, and takes a snapshot in each of the others. Those wait for commits that the lock holds up, until the member closes the locking session. The tool does not notice that.

**What failed.** For ten seconds after a member had closed a session for its table locks, it failed that user's `START TRANSACTION WITH CONSISTENT SNAPSHOT` with 1205. An independent test of that fix found two faults, so it was undone.

- The error came after the transaction had begun. An autocommit client's next payment then got OK, and never committed.
- At the readers' port the dump was still wrong in 2 of 7 runs, probably since its sessions go to different replicas.

Two other ways were weighed and dropped. Refusing `LOCK TABLES` on replicas would refuse `mariadb-dump` with its default options. Failing only the snapshots that are waiting would miss a session that is still logging in.

**Tests.** `tests/known-bugs/parallel-dump-of-a-replica-does-not-add-up.py`, which needs `mydumper`. `tests/fixed-bugs/refused-snapshot-leaves-a-transaction-open.py` guards against the failed fix.
