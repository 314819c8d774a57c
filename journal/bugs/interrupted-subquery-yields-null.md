# An interrupted statement said OK, with NULL for a subquery

**Found by** a tester of the clients.

**How it showed.** Under `max_statement_time` or `KILL QUERY`, an `INSERT` committed NULL in place of a subquery's sum, queries gave NULL or no rows, and a `DELETE IGNORE` said OK for a part of its rows.
A `NEXTVAL()` that waited for the log made that certain.

**Cause.** Many parts of the server give up at an interruption without an error, and it forgets the interruption once the statement has its OK. Synod had mended that only for a `DELETE` that changed nothing.

**Fix.** A statement that was interrupted before its end fails, and changes nothing (`wsrep/src/session/interruptions.rs`). A query, a write, a `DO` or the making of a temporary table is refused before it is sequenced,
or rolled back where InnoDB would end it. A query also fails before the end of its result. Once a statement is certified or prepared, no interruption fails it. `COMMIT`, `CALL` and schema changes are as before.

**Test.** `mariadb::commit::dropped_errors::an_interrupted_statement_fails_and_changes_nothing`, which was seen to fail without the fix.

**Cost.** A statement that is interrupted just as it finishes now fails. An interrupted `SELECT GET_LOCK()` or `SELECT BENCHMARK()` gets the error in place of a value. Each statement's end takes a mutex, which was not measured.

A tester of this fix found that the false value still got through. A `SET`, a `SELECT ... INTO`, a `DO` or an `INSERT` that used no table of InnoDB's said OK, and a program went on to commit the NULL.
So did `SHOW ... WHERE`, and a `DO` whose subquery was interrupted midway. A `SET` that failed had assigned the NULL, also beside `autocommit = 1`. And an insert of `MAX(id) + 1` got 1062 for a key that was free.
Now a subquery raises the interruption itself, and so does the end of a `SELECT ... INTO` variables, of an `INSERT ... SELECT` and of a temporary table's `CREATE ... SELECT`. A `SET` needs no check at its end any more.
The test is `mariadb::commit::dropped_errors::nothing_goes_on_with_the_value_of_an_interrupted_subquery`. Each run of a subquery leads through the library, which was not measured.

**One case was left.** As on a stock server, an interrupted `DELETE` from a temporary table that is not InnoDB's could say OK with some or all of its rows left. The server calls nothing of ours between that OK and forgetting the interruption.
We built a check as the server cleans up the statement's columns, which asked what InnoDB had been told. It gave 1969 in a session that had used InnoDB, and still OK in any other, since InnoDB is told nothing of those.
It would also have run for each column of every statement, so it was undone.

**Fix of that.** A client's temporary table must be InnoDB's, and any other gets 1235 as its engine is asked to make it (`wsrep/src/schema/temporary.rs`). The server's own tables for sorting are made in another way, and stay as they are.
The plan was to require `enforce_storage_engine`. But its refusal is 1290, which tells a client to try another member for ever. It also applies to lasting tables and to appliers, and in a trial it made Synod's own Aria tables InnoDB's.
The cost is that `ENGINE = MEMORY` must go from a program's text, and that `CREATE OR REPLACE TEMPORARY TABLE` with such an engine has dropped the session's old table when it is refused.
`mariadb::commit::dropped_errors::an_interrupted_deletion_from_a_temporary_table_fails` failed without the fix, at the first such table.

**An independent check** of the refusal of temporary tables found no way around it: not by `ALTER TABLE`, `LIKE`, `default_tmp_storage_engine`, a temporary sequence, or a user's `SET wsrep_on`. Recursive queries under `big_tables` still ran.
