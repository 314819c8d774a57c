# `DO synod_wait()` said OK when its wait ran out

**Found by** a tester of the clients.

**How it showed.** On a replica that lagged, the read behind `DO synod_wait(P, MS)` was below its position, with no error. A test of the fix also found that `DO pay()` said OK when it was interrupted and rolled back.

**Cause.** The server's `DO` rolls its work back after any error, clears that, and says OK.

**Fix.** No `DO` hides a refusal of one of Synod's functions, or the error of an interruption. That is raised again before the answer, or before a program's next statement (`wsrep/src/session/cleared.rs`),
also if it arose within a stored function. A program's handler can take it as it can any other. A `DO` still passes over the server's other errors.

**Test.** `mariadb::commit::dropped_errors::a_do_hides_no_refusal_of_a_function_and_no_interruption`, which was seen to fail without the fix.

**Cost.** One more of the server's methods leads through the library. As after `SELECT synod_wait()`, the 1205 keeps an open transaction from committing.

A tester of this fix found that `DO SETVAL()` beside a long schema change still said OK, and left the sequence as it was. A refused step now fails a `DO` too.
The test is `mariadb::commit::dropped_errors::a_do_hides_no_refusal_of_a_sequences_step`.
