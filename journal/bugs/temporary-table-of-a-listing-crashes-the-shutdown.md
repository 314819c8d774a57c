# A temporary table that a listing has made crashes the shutdown

Found by the SQL fuzzer. In its seed 63037, a member that was told to stop ended at InnoDB's assertion `table->get_ref_count() == 0`. It started again with its rows.

The seed's statements do the same to a stock server, one at a time, and two of them are enough: a function that makes a temporary table in InnoDB, and a `SHOW TABLES` whose condition calls it.
So does a query of `information_schema`, and c933f687 crashes too. A plain `SELECT` of the function does no harm. For such a condition the server puts the session's tables aside, temporary ones too, and it loses a new one when it puts them back.

**Fix.** The server sets a flag in the session while its tables are aside. No table is made while that is set: a `CREATE TABLE` of any engine gets 1235. The server itself lets no function make a sequence. The flag's place is tried out at each start.

**Test.** `mariadb::rules::crashes::a_temporary_table_that_a_listings_function_has_made_crashes_no_shutdown`.

**Cost.** That refusal, also for a function that would drop its table again. The library uses one more of the server's functions.
