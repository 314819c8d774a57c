# An insert whose `RETURNING` failed said OK, and committed

**Found by** a tester of the clients.

**How it showed.** `INSERT ... RETURNING id, settle(amount)` said OK although the function's credit had met a lock or a constraint. Its debit was committed.

**Cause.** An `INSERT` or `REPLACE` of values takes only a negative result for a failure to send its row, and the method that sends gives a positive one. After the last row the statement
believes that it has succeeded, and clears the error on its way to the binlog's code. A stock server does the same with `--log-bin`.

**Fix.** A statement whose expression has failed fails. For those two statements that method's failure is made negative (`wsrep/src/session/returning.rs`), so the server rolls back as after any other error.

**Test.** `mariadb::commit::dropped_errors::an_insert_whose_returning_fails_changes_nothing`, which was seen to fail without the fix.

**Cost.** One more of the server's methods leads through the library, for each row of any result. That was not measured.

A tester of this fix found that `ANALYZE INSERT ... RETURNING` still committed the debit, since it sends its rows through a class of its own. That is now covered, and in the same test.
