# KILL committed its sender's transaction

**How it showed.** On MariaDB, `BEGIN`, an `UPDATE`, a `KILL` and a `ROLLBACK` left the update committed. It was known before, and the check of the promises showed it at da5c29de.

**Cause.** The server commits before a `KILL` whenever it has a replication library loaded.

**Fix.** That commit is refused with 1213, so the transaction is rolled back. A transaction that had written nothing gets 1213 too: it has lost its locks, and its
later statements would commit one by one. Nothing leads to us between the parser and that commit, so the transaction cannot be kept open.

**Test.** `mariadb::commit::denials::kill_never_commits_its_senders_transaction_or_ends_it_in_silence`.

**Cost.** `KILL` in a transaction gets 1213. If that had written nothing, the `KILL` takes effect all the same. After the protocol's own command for it, the next request gets 1213 too.

**Attack.** `KILL USER`, and a `KILL` of oneself or under `LOCK TABLES`, commit nothing either. The ID of a transaction that had written nothing outlived the 1213, and is now spent.
