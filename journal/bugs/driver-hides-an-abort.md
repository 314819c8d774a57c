# Half a payment committed with no error, since the driver hid the abort

**How it showed.** A tester of the clients found it, on MariaDB with no fault. A schema change ran between a debit and its credit. With Connector/J and
`useServerPrepStmts`, or after `getParameterMetaData()`, the credit committed alone and `commit()` succeeded. So it did after the `mariadb` client's `USE`.

**Cause.** The change aborts the idle transaction, and the server gives 1213 once, to whichever request comes next. On a stock server no preparation, ping or `USE`
can lose a transaction, so drivers hide their errors.

**Fix.** Only a request whose error reaches the program may tell of an abort: an execution, a statement that uses rows or ends the transaction, or a call of
Synod's functions. `hearing.rs` lists them. Any other gets no answer, and its session is closed.

A tester of this fix found that `SELECT 1 FROM DUAL`, queries of `information_schema` and `ROLLBACK TO` still used up the one error. Pools, drivers and frameworks send those by themselves, so they close the session too.

A tester of this fix found that it closed sessions needlessly when a stored function lost its transaction in a `SELECT`, a `SET` or a `DO`. A request that has got as far as a table is told again, as
`mariadb::session::answers::a_deadlock_that_a_statement_swallows_is_reported` expects.

A tester of this fix found that a cursor's fetch undid it. The server keeps the error for the next request, but answers the fetch as if no transaction were open, and Synod believed that too.
Such a fetch now closes the session: `half_a_payment_does_not_commit_after_a_fetch_and_a_preparation`.

A tester of this fix found that a query of `mysql.proc` still used up the error, and the credit committed alone. By its source, MySqlConnector for .NET reads a procedure's parameters there before the first call,
and after any error goes on to `information_schema`. That query was sent by hand, and the driver itself was not run. A query of the `mysql` database now closes the session too.

A tester of this fix found that a query of `performance_schema` or of a derived table still used up the error. If the client passed over it, the credit committed alone. So it did after a `WITH`, an `EXTRACT(... FROM ...)`, a `JSON_TABLE`,
a name in double quotes, a query with `information_schema` as the default database, and an abort in the middle of a query of `performance_schema`. No driver is known to send those. A query now counts only if a `SELECT` in it has a table of another
database right after its `FROM`: see `half_a_payment_does_not_commit_after_a_query_that_reads_none_of_the_programs_tables` and `..._after_an_abort_within_a_query_of_the_servers_state`. One that only joins such a table to a derived one loses its session.
A tester of that rule found that it took `{ OJ ...}` for a table, and that `WITH ROLLUP` could cost a program's own query its session. The same tests now have both.
A client that hides the error of a query of its own tables can still commit the rest, as it can after a deadlock on a stock server.

Failing every statement until a `ROLLBACK` was weighed and not built. A program that retries without one, as it may after a deadlock, would never get through. [A later fix](schema-change-splits-a-payment.md) fails only commits, until any end of the transaction.

A tester of this fix found that PyMySQL's `ping()`, which reconnects in silence after any error, still let half a payment commit. The server drops that ping, so Synod now sends an OK in place of its answer, with the flag
of an open transaction, and the next statement gets 1213: `a_ping_succeeds_as_before_the_abort_and_the_next_statement_hears_of_that`.

**Test.** `mariadb::session::hidden_aborts::half_a_payment_does_not_commit_after_an_error_that_drivers_hide`.

**Cost.** Such a client loses its connection where it got 1213. With compression, so does one that pings. A client that reconnects in silence goes on without its transaction, as it would after a failover.
