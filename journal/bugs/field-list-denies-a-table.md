# `COM_FIELD_LIST` denies an acknowledged table, or lists former columns

**How it showed.** A tester of the clients found it. On a MariaDB replica that is a moment behind, that request gives 1146 for a new table, though the session's reads are strong.
By the same cause it lists a changed table's former columns.

**Cause.** The server does not ask for a strong read before it.

**Fix.** Before that 1146 the member waits as for a strong read, unless the session's transaction has done so. The session holds a lock on the name meanwhile, so a change that makes the table interrupts the wait.
If the wait fails, the answer is 1040, "try again". By hand, of 100 such requests just after a `CREATE TABLE`, all got 1146 before. Now 97 got 1040 and the list at the next try, and three the list at once.

**The former columns.** A wait at the event with which other requests begin made no difference: it seems that the server has none for this one. A request that succeeds is first seen
as its answer is written, so the member waits there. The list is sent only if that wait succeeds and no applier has finished a schema change since the request began, which the server's numbers for statements show. Otherwise 1040 is sent in its place.

**Tests.** In `mariadb::reads::freshness`: `a_replica_that_is_behind_denies_no_table_to_a_list_of_fields` and `a_replica_that_is_behind_has_no_former_column_in_a_list_of_fields`.

**Cost.** To deny a table or list its columns in this way takes a round to a majority, or 5 s and a 1040 without one. If the wait is interrupted within a transaction that has had no strong read, the connection may be closed.
A change of any other table during the wait gives 1040 too. With compression, or a list that is longer than the server's buffer, the connection is closed instead. Speed was not measured.
