# A failed sync dropped an acknowledged commit on the primary

**How it showed.** On MariaDB, one sync failed on the primary's disk while a transaction with a `SAVEPOINT` committed. The client got OK and the log had
the transaction, but the primary lacked it. The next payment was built on the old balance, and no replica could apply that. The check of the promises found it at da5c29de.

**Cause.** With a savepoint the server commits in two phases, and syncs `tc.log` after the record is chosen. If that fails, it has InnoDB roll back.
InnoDB leaves the commit order after a rollback just as after a commit, and we checked only the intent on entering it.

**Fix.** `wsrep/src/innodb/chosen.rs` follows each chosen transaction, a session's or an applier's. The server starts over if InnoDB is asked to roll it back, if
InnoDB's commit gives an error, or if it leaves the order without InnoDB having been asked to commit. A check on leaving alone would be too late, since
a rollback frees the rows for the next payment.

**Test.** `mariadb::commit::failing_disks` fails each write and sync of a commit in turn, on a primary and on a replica, with and without a savepoint.
The primary's test fails without the fix. The replica's passed before too.

**Cost.** Such a failure now costs a restart and a failover. Each commit sets a few thread-local words, which was not measured. `tc.log` is still part of these commits.

**Attack.** In the case that first showed it, the client now loses its connection, the server starts over, and a new session reads the payment.
