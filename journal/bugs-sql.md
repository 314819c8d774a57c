# Bugs in the SQL session

**After a `BEGIN` that failed, the statements sent ahead committed one by one.** Found by reading the session against
the promise that a pipelining client never commits half a payment. `BEGIN` can fail: it commits what is open, which
may be refused (1040, or 1146 for a dropped table), and `WITH CONSISTENT SNAPSHOT` waits for a position (1205). The
session was then idle, with autocommit on. On a real cluster the debit that followed was committed, and the client's
`ROLLBACK` undid nothing. Now a failed `BEGIN` leaves the same state as a deadlock: every statement fails until the
client ends the transaction. Test: `statements_sent_ahead_of_a_begin_that_fails_do_not_commit_alone`.

**`SELECT MAX(nullable) ... FOR UPDATE` aborted the primary,** and a client that retried took the other stores too. The
planner put an order into the plan as a hint, that the first row decides a lone `MIN` or `MAX`. Locking reads obeyed it and
sorted, by a comparison in which `NULL` equalled everything, and Rust's sort panics when it notices an order that is not
total. It notices only on some data: my first test, of 1,009 rows in a regular pattern, passed without the fix. The random
comparison missed it because it never locked an aggregate. Fixed in c02cc91: the hint is given only for key columns in plain
reads, and the order is total. Afterwards 80,459 random statements full of extreme values, from a throwaway script, killed nothing.

Two more are told in [rollback-and-retry](rollback-and-retry.md), and one in [range-writes](range-writes.md).
