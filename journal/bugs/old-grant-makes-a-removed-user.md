# An old `GRANT` made a removed user in a replay

**How it showed.** Below format level 3, a configured user got `GRANT ... IDENTIFIED BY`. A restore from an earlier backup had that account, with that password, and no start dropped it.
So it was with `CREATE USER IF NOT EXISTS`, with a `CREATE USER` that had failed for that user, and with a plain `GRANT` under an empty `sql_mode`, which gave it no password at all.

**Cause.** Such a log does not say which users were configured, and the statement makes an account that is missing.

**Fix.** An applier notes each account that such a statement makes. A primary lists its accounts when it logs its users, as it does once the upgrade is finished. A noted account that the list lacks is then dropped,
and the rest are cleared. A restore that ends before the list locks them all, and names each.

**Test.** `mariadb::configured_users::a_log_without_the_users_rows_brings_no_old_user_into_a_restore`.

**Cost.** Such a restore also locks an account that a `GRANT` has rightly made since its backup, until an operator unlocks it. Below level 3 each such statement takes an applier two more looks at the accounts; not measured.

**What is left.** A member has the account until it reaches the list, as it has [an old password](old-password-works-after-rebuild.md) until the upgrade is finished. Its notes are in memory, so
if it restarts before that, only the comparison finds the account.
