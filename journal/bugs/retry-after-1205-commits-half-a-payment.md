# A retry after 1205 committed half a payment

**How it showed.** On MariaDB a payment's second statement got 1205 or 1969. The client ran the payment again, as it is told to, and the retry's `BEGIN` committed
the first half. The payer was debited twice, and the failed attempt's ID read `committed`. A reviewer of transactions found it at da5c29de.

**Cause.** Those errors undo only their statement, and nothing remembered that the client had been told "no".

**Fix.** A request that ends in such an error, or in 1180, marks the open transaction (`wsrep/src/innodb/denial.rs`). Every commit of its rows then gets 1213, however it is
asked for. A return to a savepoint from before the error takes the mark away. The mark is kept with the account of InnoDB's changes, and not by wsrep's number for
the transaction, which can change on the way.

**Test.** `mariadb::commit::denials::a_transaction_that_was_told_no_commits_only_after_a_return_to_an_earlier_savepoint`.

**Cost.** A program that goes on after `NOWAIT`, a time limit or `KILL QUERY` without a savepoint gets 1213 at its commit. Speed was not measured.

**What failed first.** We followed savepoints through the binlog's engine, which hears of none in a session that has never written.

**Attack.** Some thirty more scripts, with functions, `RESIGNAL`, temporary tables, resets and nested savepoints, committed nothing that had been denied. In 15 s of random kills
of three paying sessions, da5c29de committed 12 half payments, and this version none.
