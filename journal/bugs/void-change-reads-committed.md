# `synod txn` called a void schema change committed

**How it showed.** On MariaDB, a schema change had lost its primary and was void. Once the log was trimmed there and all stores were down, `synod txn` said `committed`. Who found it was not recorded.

**Cause.** The log remembers only that the ID was chosen, and the stores which changes were void. The command took their silence for a no, and so it would that of a store which lags.

**Fix.** It says `committed` only if a store answers that is past the ID's epoch, or at the log's end. Otherwise it says `pending`. A log whose last record is not MariaDB's needs no store.

**Test.** `mariadb::schema::provisional::the_command_knows_a_void_change_before_and_after_the_log_is_trimmed`. Its last step was a test that was expected to fail.

**Cost.** On MariaDB, while no such store answers, any commit of an epoch whose end has been trimmed reads `pending`. The log cannot tell which ID was that epoch's last.
