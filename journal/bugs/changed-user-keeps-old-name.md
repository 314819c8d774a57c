# A changed user kept the old name

**How it showed.** On MariaDB, after `COM_CHANGE_USER`, the connection's first user could abort the new user's transaction with `synod_txn_status()`. The new one heard `pending`.
A reviewer of security found it at da5c29de.

**Cause.** An ID belonged to the name under which its connection was opened.

**Fix.** The name is taken anew at each change or reset, and each ID keeps the name of whoever asked for it.

**Test.** `mariadb::session::id_owners::after_a_change_of_user_only_the_new_one_can_abort_a_transaction`.

**Cost.** None was measured.
