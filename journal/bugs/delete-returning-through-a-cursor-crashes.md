# A prepared `DELETE ... RETURNING` with a cursor crashed the primary

A tester of the clients found it, with Connector/C. A client that tried again after each lost connection crashed all three members in turn. No commit was lost.

**Cause.** The server makes a cursor's table from the columns of a `SELECT`, and takes the `DELETE` for one. A stock server crashes too.

**Fix.** Such an execution gets 1235 before it opens a table. Twenty other kinds of statement were tried with a cursor, and the server sends their rows without one.

**Test.** `mariadb::crashes::a_delete_returns_no_rows_through_a_cursor` fails without the fix.

**Cost.** That refusal. Without a cursor the statement works as before.
