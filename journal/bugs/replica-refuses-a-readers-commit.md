# A replica refused a reader's COMMIT

**How it showed.** On a MariaDB replica, a transaction that had only read got 1290 at its `COMMIT`, if it had a savepoint and its session had ever used `WITH CONSISTENT SNAPSHOT`.
Who found it was not recorded.

**Cause.** That clause also goes to the server's binlog. It seems to give the session a cache of changes, after which a `SAVEPOINT` marks the transaction as one that writes. That was not traced in the server.

**Fix.** The binlog, which is never written, no longer hears of the clause.

**Test.** `mariadb::reads::freshness::a_replica_commits_a_reader_that_has_a_snapshot_and_a_savepoint`.

**Cost.** None is known. Speed was not measured.
