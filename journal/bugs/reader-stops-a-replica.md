# A reader stopped a replica

**How it showed.** On MariaDB, a session on a replica held a row lock and did not read its result, or was idle after `SET @v = (SELECT ...)` with autocommit off. The applier waited
for as long as the session liked. With one on each replica, no failover ended. Reviewers of transactions and of security found it at da5c29de.

**Cause.** An abort does not wake a thread that writes to its socket, and wsrep knows no transaction for a `SET`. The keeper guessed at waits from the states of threads, and a wait for a row shows none.

**Fix.** The keeper asks who is in an applier's way: InnoDB for rows, and the server's detector of deadlocks for all else (`wsrep/src/server/waits.rs`). After a second it closes exactly those sessions.
If one is [still there](reader-holds-up-a-schema-change.md) after four, the store restarts.

**Test.** `mariadb::maintenance::holdups::a_session_whose_row_lock_holds_up_a_replica_is_closed_and_no_other`.

**Cost.** Such a session loses its connection. InnoDB cannot tell transactions apart that have written nothing, so a replica's other sessions that hold row locks are closed with it.
A busy replica reads InnoDB's list of waits once a second, which was not measured. The library uses three more of the server's functions.
