# An index was filled from a TIME that had the statement's date

**How it showed.** A virtual column was `at IN (TIME '01:00:00', ...)`. After `ADD KEY` in a statement that also said `DEFAULT`, the key gave 1 for a row, a scan gave 0, and `CHECK TABLE` called it corrupt.
And under `ALLOW_INVALID_DATES`, a new default or stored column with `'2020-02-31'` in an `IN` was filled with 1 by da5c29de and with `NULL` since, so members would differ in an upgrade.
Who found it was not recorded.

**Cause.** The server works out the constants of all of a table's lists at once. A new column needs the session's date and modes, as the logs of earlier builds have them, and [a key needs the server's](constant-in-a-virtual-key-takes-a-time-zone.md).

**Fix.** A change that says `DEFAULT`, `STORED` or `PERSISTENT` keeps its date and its modes. It is refused if it might fill an index from a list of more than plain literals.

**Tests.** `mariadb::rules::unrepeatable::no_index_is_filled_from_a_time_that_has_the_statements_date` and `an_alter_table_fills_a_column_in_its_sessions_modes`.

**Cost.** That refusal, also where the list and the key have nothing to do with each other. A change that computes an existing stored column anew still takes the server's modes, unlike da5c29de.

**Attack.** Lists of texts, numbers, truth values and dates pass. One that has a column, a row or `x'62'` is refused, though it cannot vary. That was left, since it also takes a virtual or hashed key.
