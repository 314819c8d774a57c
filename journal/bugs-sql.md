# Bugs in the SQL session

**After a `BEGIN` that failed, the statements sent ahead committed one by one.** Found by reading the session against
the promise that a pipelining client never commits half a payment. `BEGIN` can fail: it commits what is open, which
may be refused (1040, or 1146 for a dropped table), and `WITH CONSISTENT SNAPSHOT` waits for a position (1205). The
session was then idle, with autocommit on. On a real cluster the debit that followed was committed, and the client's
`ROLLBACK` undid nothing. Now a failed `BEGIN` leaves the same state as a deadlock: every statement fails until the
client ends the transaction. Test: `statements_sent_ahead_of_a_begin_that_fails_do_not_commit_alone`.
