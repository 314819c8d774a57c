# A session that had been reset denied an acknowledged table

**How it showed.** A tester of the clients found it. On a replica that was a moment behind, after `COM_RESET_CONNECTION`, preparing a query of a new table gave 1146, and `SHOW TABLE STATUS` lacked it.

**Cause.** A reset clears the server's flag for a client's thread, and it then never asks for a strong read. The provider made up for that by each request's text. It hears of a preparation
only afterwards, and took `SHOW TABLE STATUS` for a question about variables.

**Fix.** Each start finds that flag, as it does other fields, and a reset or a change of user sets it again. Such a session is then like any other, so the rules for it are gone.

**Test.** `mariadb::reads::freshness::a_replica_that_is_behind_denies_no_table_to_a_session_that_was_reset`.

**Cost.** The library depends on one more field and one more symbol of the server, and does not start without them.
