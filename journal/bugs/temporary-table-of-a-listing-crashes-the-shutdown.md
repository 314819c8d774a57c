# A temporary table that a listing has made crashes the shutdown

**Open.** In the SQL fuzzer's seed 63037, a member that was told to stop ended at InnoDB's assertion `table->get_ref_count() == 0`. It started again with its rows.

The seed's statements do the same to a stock server, one at a time, and two of them are enough: a function that makes a temporary table in InnoDB, and a `SHOW TABLES` whose condition calls it.
So does a query of `information_schema`, and c933f687 crashes too. A plain `SELECT` of the function does no harm. The server seems to lose an open handler when it puts its own tables back after such a condition.

No fix was tried. A refusal would have to know that a listing is running, which [the one under `LOCK TABLES`](show-under-lock-tables-crashes.md) only infers from the lock.

Test, expected to fail: `mariadb::crashes::a_temporary_table_that_a_listings_function_has_made_crashes_no_shutdown`.
