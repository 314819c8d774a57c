# A prepared write under LOCK TABLES crashed the primary

Under `LOCK TABLES`, a prepared statement or a procedure got 1235 for a write to a table with a hashed key, and `UNLOCK TABLES` then ended at InnoDB's
assertion `trx->n_mysql_tables_in_use`. The fuzzer met it in seed 50014. The SQL fuzzer found it.

It came with [the refusal of new locks there](show-under-lock-tables-crashes.md). The server checks such a key through a second cursor, which it locks in the middle of the
statement, and unlocks even if that has failed. A statement that has opened a second cursor has its tables already, so its locks are no longer refused.

Test: `mariadb::rules::crashes::a_program_under_lock_tables_may_open_a_second_cursor`.

Cost: none.
