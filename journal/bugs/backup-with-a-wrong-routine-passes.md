# A backup with a wrong routine passed verification

**How it showed.** A member had a procedure that the log had not made. `verify` passed its backup. So it did with a view, a trigger or an account. Who found it was not recorded.

**Cause.** The sums left the whole catalog out, since a replay has other configured users than a member had later.

**Fix.** Each view, trigger, routine, event, account and grant now has a sum of its own. An account is left out, with its grants, if either side has it from a configuration.
So is what an owner installs on each member, and what an upgrade of the server writes anew. The options of databases are not compared.

**A missing account.** If `[[users]]` takes an account over and later drops it, the log has neither step. So at first an account whose host is `%`, and that only the replay had, was no contradiction.
A member now notes each user that it drops so, in `mysql.synod_former_users`, and its backups have that. Only those names are excused, or all if the older backup is from before that table.
The test is `backup::witnesses::a_backup_that_lacks_an_account_fails_verification`. By reading, an account that an earlier build takes over and drops after a backup of this one makes a false contradiction.

**Tests.** `backup::witnesses::a_backup_with_a_wrong_routine_fails_verification` and `a_backup_with_a_wrong_view_trigger_or_account_fails_verification`.
`mariadb::accounts::configured_users::a_change_of_the_users_makes_no_backup_contradict_another` guards against false contradictions.

**Cost.** The catalog is read whenever the rows are summed; not measured. An account that an owner has made outside the log makes the next backup contradict the one before, even if all members have it.
The sums are in a second scratch file, so an engine of an earlier build is compared by its tables alone.

**Attack.** A sound archive of da5c29de failed `verify` and `prune`, and a restore asked for `--backup`. That build's primary [granted a routine to its maker](routine-grant-outvotes-the-primary.md) outside the log.
A routine's grants to its definer are now left out. The test is `backup::witnesses::a_grant_that_an_earlier_build_gave_to_a_routines_maker_contradicts_no_backup`.
By reading, such a grant still contradicts the backup before it if its account was renamed in between. Expired events, an adopted cluster, backups of two members and a `verify` by another system user raised no contradiction.
