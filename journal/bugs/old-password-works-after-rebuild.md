# A replaced password worked again on a rebuilt member

`SET PASSWORD` gave a configured user a password, and its entry later got another. A member that was rebuilt from the start of the log took the first, and
not the second. It had applied today's entry as it started, and the old statement afterwards. The members' comparison passes over configured accounts.
It was known before, and reviewers of the runtime and of security showed it at da5c29de.

The primary now logs, with the result of each statement about accounts, the rows that the configured users had before it. An applier whose entries are others puts
those rows in place, runs the statement, and applies its own entries again. Such a user cannot log in meanwhile.

A user that was removed and added again looks in the log like one that has stayed, and an earlier build's log has no such rows. So a primary also logs them by themselves, once its entries are not the
last in the log, or the level first allows it. A member that replays the log takes them for the users that it has too.

Tests: `mariadb::accounts::configured_users::a_member_that_replays_the_log_ends_with_the_accounts_of_the_others` and `a_user_that_is_added_again_has_no_former_grant_on_a_rebuilt_member`.

Cost: format level 3, and a few kilobytes for each configured user in each such result, with its password's hash. An old statement takes a `FLUSH PRIVILEGES` more, and
meanwhile a login of a user whose entry differs gets 1040 or 1045. The speed was not measured.

Refusing such statements would have broken what the documents promise. The first attempt ran the start's own blocks of SQL, which a session inside the server passes over without an error.

An attack found that the replaced password opened a session while the rows were in place, and only a race ended that before it read. Five kills of a replica amid such statements left no trace. Such logins are now refused, also one that began then and ends
later, and so is `COM_CHANGE_USER` to that user on an older connection. The test is `a_replaced_password_opens_no_session_while_a_statement_meets_it`.

A binlog server of da5c29de that was left running at level 3 sent its readers `DROP TABLE` and those rows, hashes and all, in place of each such statement. The result now has a kind
that it does not read, so it stops there. The test is `the_users_beside_a_statement_are_in_no_record_that_an_earlier_build_reads`.

A primary that could not read the rows within a second logged the statement without them. It now voids it, with 1213. The test is `no_statement_about_accounts_is_run_while_the_users_cannot_be_read`.

A later attack found two ways in which the password outlasted `finish-upgrade`. A primary on whose rows no earlier build had run never logged its users. Now every member notes that the log has a change from below level 3.
And a member took the logged rows only if they were older than its start, so one that was rebuilt before the end of the upgrade passed over them. It now takes them if it has replayed such a change.
The test is `finishing_the_upgrade_takes_old_passwords_from_a_member_that_has_replayed_them`. Each such change costs one more statement; not measured.

A reviewer of that fix found that a rebuilt member that was itself the primary then logged the wrong rows, and so kept the password and a removed user for good. A member that has replayed a statement about accounts
now logs no such record, and leaves it to the next primary that has not. Its status says so, and `finish-upgrade` refuses and names another member. If all have replayed, nothing in the cluster tells a removed user from
a rightful account that the same `GRANT` made, so [an operator must](../../docs/operating/upgrade.md#finishing-an-upgrade). Other schema changes no longer count as such a replay, or most members of a busy upgrade would have one.
The tests are `a_primary_that_has_replayed_old_passwords_leaves_the_end_of_the_upgrade_to_another` and `an_upgrade_waits_for_an_operator_if_every_member_has_replayed_old_passwords`.
The cost is that switchover or that check, also if the statement was harmless, and one more field in a store's status.

A tester of this fix found that one `GRANT` during each member's restart in a rolling upgrade put them all in doubt, so that `finish-upgrade` refused until an operator had edited a table, though no user had ever changed.
A start now notes when it changes the users, as it does on new rows, and only an older statement raises a doubt. The test is `a_member_that_has_caught_up_ends_the_upgrade_unless_its_users_have_changed`. It costs one more local table.
By reading, a member that applies a statement after its own users have changed, but before the primary's have, is in no doubt.

All of that still left the old password usable until an operator ran `finish-upgrade`. [No store serves below level 3 any more](../no-service-below-level-3.md). A member in doubt now refuses logins and lets a surer one become the primary, and if all are in doubt the configured users are
reset to their entries. So `finish-upgrade` checks nothing of this, and no operator edits a table. The tests above that began at level 2 have given way to `promises::older_folders::accounts`, on the folders of da5c29de itself.
The cost is that a reset takes every password and right from the configured users that their entries do not give.
