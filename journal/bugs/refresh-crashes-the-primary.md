# A refresh inside a transaction crashed the primary

**How it showed.** A tester of the clients found it, on MariaDB. Any user who may write could send `BEGIN`, an `INSERT`, the protocol's `COM_REFRESH` and another statement, and the primary ended.

**Cause.** The server commits for that request before it checks the user's rights, and does not tell wsrep that the transaction is over. The next statement then asked for it to be replayed.

**Fix.** That commit is refused, [as a `KILL`'s is](kill-commits-its-senders-transaction.md). The tester sent 20 other rare commands inside a transaction, and none did harm.

**Test.** `mariadb::session::hidden_aborts::a_refresh_inside_a_transaction_commits_nothing_and_crashes_nobody`.

**Cost.** `mysql_refresh()` rolls an open transaction back, with 1213, where a stock server commits it.
