# A prepared `DELETE ... RETURNING` with a cursor crashed the primary

A tester of the clients found it, with Connector/C. A client that tried again after each lost connection crashed all three members in turn. No commit was lost.

**Cause.** The server makes a cursor's table from the columns of a `SELECT`, and takes the `DELETE` for one. A stock server crashes too.

**Fix.** Such an execution gets 1235 before it opens a table. Twenty other kinds of statement were tried with a cursor, and the server sends their rows without one.

**Test.** `mariadb::rules::crashes::a_delete_returns_no_rows_through_a_cursor` fails without the fix.

**Cost.** That refusal. Without a cursor the statement works as before.

A tester of this fix found that the primary still crashed if the keyword followed a number without a blank, or a text that ended in a backslash under `NO_BACKSLASH_ESCAPES`. Both are refused now,
and so is any `DELETE` with a cursor that has a backslash and that word anywhere. With three members the error was mostly 1969, since the refusal's own interruption ended the wait for the majority.
The first refusal now stays. The test has these cases.
