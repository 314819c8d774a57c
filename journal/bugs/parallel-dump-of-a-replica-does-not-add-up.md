# A parallel dump of a replica held parts of transactions

**Found by** an independent test of backups and dumps.

**Problem.** `mydumper --lock-all-tables` at a replica exited with 0, and its balances did not add up.

**Cause.** It locks the tables in one session, and takes a snapshot in each of the others. Those wait for commits that the lock holds up, until the member closes the locking session. The tool does not notice that.

**Fix.** For ten seconds after a member has closed a session for its table locks, it fails that user's `START TRANSACTION WITH CONSISTENT SNAPSHOT` with 1205. The check follows the snapshot, so it covers one that has waited for the closing.

Two ways were weighed and dropped. Refusing `LOCK TABLES` on replicas would refuse `mariadb-dump` with its default options. Failing only the snapshots that are waiting would miss a session that is still logging in.

**Cost.** Another dump of the same user that begins there within those seconds fails too. A tool that pauses for longer between two of its snapshots is not protected.

**Tests.** `tests/fixed-bugs/parallel-dump-of-a-replica-does-not-add-up.py`, which needs `mydumper`.
