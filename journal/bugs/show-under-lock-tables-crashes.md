# A SHOW under LOCK TABLES crashed its member

`SHOW TABLES WHERE f()` ended at an assertion of InnoDB's if `f` read and then locked rows. So did a query of `information_schema`, and so does a stock server. The server seems to put the
locked tables aside for such a condition, and InnoDB begins a transaction that may take no locks. A reviewer of the fault tests found it at da5c29de, with the fuzzer.

Under `LOCK TABLES` no other statement of a stored program locks a lasting table anew, apart from schema changes. So that lock now gets 1235.

Test: `mariadb::rules::crashes::a_function_uses_no_table_in_a_listing_under_lock_tables`.

Cost: that refusal, also for a function that only reads.
