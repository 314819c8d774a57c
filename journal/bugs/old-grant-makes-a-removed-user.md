# An old `GRANT` made a removed user in a replay

**How it showed.** Below format level 3, a configured user got `GRANT ... IDENTIFIED BY`. A restore from an earlier backup had that account, with that password, and no start dropped it.
So it was with `CREATE USER IF NOT EXISTS`, with a `CREATE USER` that had failed for that user, and with a plain `GRANT` under an empty `sql_mode`, which gave it no password at all.
Who found it was not recorded.

**Cause.** Such a log does not say which users were configured, and the statement makes an account that is missing.

**Fix.** An applier notes each account that such a statement makes. A primary lists its accounts when it logs its users, as it does once the upgrade is finished. A noted account that the list lacks is then dropped,
and the rest are cleared. A restore that ends before the list locks them all, and names each.

**Test.** `promises::older_folders`, which restores and replays logs of 4d1d0fb and da5c29de with each of those statements.

**Cost.** Such a restore also locks an account that a `GRANT` has rightly made since its backup, until an operator unlocks it. Below level 3 each such statement takes an applier two more looks at the accounts; not measured.

**Until the list comes,** a member has the account, and maybe [an old password](old-password-works-after-rebuild.md) or a former grant. In 0f3f3aec that lasted until `finish-upgrade`, and they could be used.
[No store serves below level 3 any more](../no-service-below-level-3.md), so the list comes with the first primary, and such a member refuses all logins until then. If every member is in that state, the noted accounts are locked.
The tests are in `older_folders::accounts`. Without the fix the removed user logged in, in both. The tests that the rest of this entry names began at level 2, and are gone.

**An attempt that failed.** A member that had replayed a statement about accounts refused the login of each noted account, and of each configured user whose password was not its entry's.
A tester of that fix found that it shut applications out of the primary in a rolling upgrade from da5c29de in which no user was ever removed: after a rebuild, and after a `GRANT` while a member was stopped.
On a rebuilt member nothing tells those accounts from a removed user's, so the refusal could not be narrowed, and was undone. `a_rebuilt_member_admits_the_applications_before_the_upgrade_is_finished` failed with it.

**An attack** found that a restart lost the notes, which are now in `mysql.synod_doubtful_users` too. And a statement about accounts just after `finish-upgrade` counted as the logging of the users, so that no list came.
The tests are `finishing_the_upgrade_takes_old_passwords_from_a_member_that_has_replayed_them` and `a_statement_about_accounts_does_not_stand_in_for_the_list_that_ends_an_upgrade`.
In a rolling upgrade from da5c29de, with one member rolled back for a while, a `GRANT` that made an account at each step, and a rebuild, no member lost a rightful account, and `verify` and `backup verify` passed.
A restore of a point before the end of that upgrade locked all five rightful accounts, and printed the statement that unlocks each. That cost is kept: the other choice is a removed user who can log in.

A second attack sent 14 statements, most about accounts, at each step of such an upgrade. It also rebuilt a member, restored a backup of da5c29de, adopted a server, and held `FLUSH TABLES WITH READ LOCK` and `BACKUP STAGE` on a replica.
Nothing hung, and all members kept the same grants. One replica stopped, blamed its disk, and was rebuilt at its next start. Its machine's owner had locked `mysql.synod_doubtful_users` by name during a `GRANT`,
for longer than the options file's `lock_wait_timeout` of 2 s. That was left as it is.
