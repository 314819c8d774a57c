# An idle session held up a schema change

**How it showed.** On MariaDB, a session with autocommit off had called a procedure that tests `IF EXISTS (SELECT ...)`. An instant `ALTER TABLE`, and so all writes, waited for its `idle_transaction_timeout`.
A request that committed, locked a table and then did not read did the same. So did a client that did not read the rows of its own `ANALYZE TABLE`.
A reviewer of transactions found the bug at da5c29de.

**Cause.** The server finds no transaction to abort. The keeper had a list of the kinds of session that may hold a lock, and of the states that mean a wait, and both had gaps.
It also never killed a session whose request had committed.

**Fix.** The keeper [asks the server](reader-stops-a-replica.md) who is in the way, and the lists are gone. It kills such a session even if its request has committed. It hangs up on a client that has kept its own change waiting for two seconds.

**Tests.** `mariadb::maintenance::holdups::a_session_that_holds_up_a_schema_change_is_closed_and_no_other` and `a_schema_change_does_not_wait_for_its_own_client_to_read`.

**Cost.** Such a client loses its connection, and must look up what it had committed. Nothing was measured.
