# Half a payment committed with no error, since the driver hid the abort

**How it showed.** A tester of the clients found it, on MariaDB with no fault. A schema change ran between a debit and its credit. With Connector/J and
`useServerPrepStmts`, or after `getParameterMetaData()`, the credit committed alone and `commit()` succeeded. So it did after the `mariadb` client's `USE`.

**Cause.** The change aborts the idle transaction, and the server gives 1213 once, to whichever request comes next. On a stock server no preparation, ping or `USE`
can lose a transaction, so drivers hide their errors.

**Fix.** Only a request whose error reaches the program may tell of an abort: an execution, a statement that uses rows or ends the transaction, or a call of
Synod's functions. `hearing.rs` lists them. Any other gets no answer, and its session is closed.

A tester of this fix found that `SELECT 1 FROM DUAL`, queries of `information_schema` and `ROLLBACK TO` still used up the one error. Pools, drivers and frameworks send those by themselves, so they close the session too.

Failing every statement until a `ROLLBACK` was weighed and not built. A program that retries without one, as it may after a deadlock, would never get through. And a ping's OK says that no
transaction is open, on which a driver may skip its `COMMIT` and report success.

**Test.** `mariadb::hidden_aborts::half_a_payment_does_not_commit_after_an_error_that_drivers_hide`.

**Cost.** Such a client loses its connection where it got 1213. A client that reconnects in silence, as PyMySQL's `ping()` does after any error unless it is told `reconnect=False`,
still goes on without its transaction, as it would after a failover. The server drops that ping before Synod sees it, so it cannot be made to succeed.
