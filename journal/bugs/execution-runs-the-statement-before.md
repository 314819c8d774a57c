# An execution ran the statement before, after its own preparation had got 1213

**How it showed.** A tester of the clients found it, on MariaDB with no fault. After a schema change had aborted an idle transaction, a credit got 1213, and yet the account was debited, for good.
The C library's `mariadb_stmt_execute_direct` and the connector for Node.js showed it.

**Cause.** They send a preparation together with an execution of "the last statement". The server dropped the first for the abort, so the last statement was still the debit, which ran in autocommit.

**Fix.** [The session is closed](driver-hides-an-abort.md) at that preparation, before the next request is read.

**Test.** `mariadb::session::hidden_aborts::an_execution_behind_a_dropped_preparation_does_not_run_the_statement_before`.

**Cost.** Such a client loses its connection where it got 1213.
