# `COM_FIELD_LIST` denies an acknowledged table (open)

**How it showed.** A tester of the clients found it. On a MariaDB replica that is a moment behind, that request gives 1146 for a new table, though the session's reads are strong.
By the same cause it should also list a changed table's former columns, which was not tried.

**Cause.** The server does not ask for a strong read before it.

**What was tried.** A wait at the event with which other requests begin made no difference: it seems that the server has none for this one. Turning the 1146 into a 1040, as is done for a database, was not tried,
and would leave the former columns.

**Test.** `mariadb::freshness::a_replica_that_is_behind_denies_no_table_to_a_list_of_fields`, which is expected to fail.
