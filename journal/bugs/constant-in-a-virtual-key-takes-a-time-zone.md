# A constant in a virtual key took the time zone of whoever opened the table

With `UNIX_TIMESTAMP(at) IN (UNIX_TIMESTAMP('...'), 5)` in an indexed virtual column, a replica's index and its scan disagreed. The server works out such a list once, as it opens the table.
A date such as `'2020-01-00'` in the list took that session's `sql_mode` in the same way. A reviewer of transactions found it at da5c29de.

A table is now opened under the server's `time_zone` and its modes for values. The first attempt did so for the new table of an `ALTER TABLE` too, and an instant `ADD ... DEFAULT NOW()` then
filled a `DATETIME` in the wrong zone. So that table keeps the session's zone, and a change that would fill an index from such a constant is refused if the zone is not the server's.

The test is `mariadb::rules::unrepeatable::a_constant_in_a_virtual_key_is_worked_out_under_the_servers_settings`. It costs that refusal. An index that is wrong already needs `ALTER TABLE ... FORCE`.

An attack found that `DEFAULT(at)` is such a constant too, so the refusal now covers it, and no longer covers `UNIX_TIMESTAMP()` without an argument. The fix had also taken `NO_UNSIGNED_SUBTRACTION` from the server.
`ADD ... DEFAULT (u - 5)` in that mode then got 1690, though da5c29de runs and logs it. The server indexes nothing that depends on that mode, so it is the session's again.
And a `TIME` in the `IN` of a new default got no date, so members differed in a rolling upgrade. An `ALTER TABLE` that says `DEFAULT` now keeps the statement's date.
The test of both is `mariadb::rules::unrepeatable::an_alter_table_fills_a_column_in_its_sessions_modes`.
