# An interrupted statement said OK, with NULL for a subquery

**Found by** a tester of the clients.

**How it showed.** Under `max_statement_time` or `KILL QUERY`, an `INSERT` committed NULL in place of a subquery's sum, queries gave NULL or no rows, and a `DELETE IGNORE` said OK for a part of its rows.
A `NEXTVAL()` that waited for the log made that certain.

**Cause.** Many parts of the server give up at an interruption without an error, and it forgets the interruption once the statement has its OK. Synod had mended that only for a `DELETE` that changed nothing.

**Fix.** A statement that was interrupted before its end fails, and changes nothing (`wsrep/src/interruptions.rs`). A query, a write, a `SET`, a `DO` or the making of a temporary table is refused before it is sequenced,
or rolled back where InnoDB would end it. A query also fails before the end of its result. Once a statement is certified or prepared, no interruption fails it. `COMMIT`, `CALL` and schema changes are as before.

**Test.** `mariadb::dropped_errors::an_interrupted_statement_fails_and_changes_nothing`, which was seen to fail without the fix.

**Cost.** A statement that is interrupted just as it finishes now fails. An interrupted `SELECT GET_LOCK()` or `SELECT BENCHMARK()` gets the error in place of a value. Each statement's end takes a mutex, which was not measured.

**Not covered.** The check does not see a `SET` or a `SELECT ... INTO` that uses no table of InnoDB's, or a `SET` that also turns `autocommit` on. A statement that fails of the false NULL, as with 1048, keeps that error.
