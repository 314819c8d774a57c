# A lost gap lock let a child in under a deleted parent

At `READ COMMITTED`, a transaction deleted a parent and then ran a `REPLACE`. Another committed a child without `foreign_key_checks`, and replicas alone cascaded to it.
It was known before, and a reviewer of transactions showed it at da5c29de.

**Cause.** During a `REPLACE` or an upsert at that level, InnoDB does not pass a shared lock on when the entry that carries it is removed.

**Fix.** Below `REPEATABLE READ` no gap lock is trusted, whatever the statements were. A transaction that has deleted a parent or changed a column to which a key refers is
[checked like a cascade](acknowledged-child-is-cascaded-away.md). Its write set shows whether it has, so an update of a balance passes.

**Test.** `mariadb::commit::cascades::a_lost_lock_on_a_gap_fails_only_a_transaction_that_has_removed_a_parent`.

**Cost.** Such a transaction can get 1213 beside loose writes to its children. One with over 1 MiB of row changes counts as having removed a parent. Speed was not measured.
