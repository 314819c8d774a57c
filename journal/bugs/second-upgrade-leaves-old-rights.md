# A second upgrade left the old build's rights

4d1d0fb makes the configured accounts anew at each start, with fewer rights, and does not know `mysql.synod_users`. After a rollback to it and a second upgrade, that table still said that
the entries were applied. A seed then lacked routines and triggers, and exited with 0. A reviewer of operations found it at da5c29de.

That build also makes the owner's account anew, without fields that every later start sets. A start that finds it so applies all entries again. We did not keep the entry in the
account, since members of da5c29de would have taken that for a difference.

Test: `mariadb::accounts::configured_users::users_that_an_older_build_has_made_anew_get_their_rights_again`, which does by hand what that build does.

Cost: a `CREATE OR REPLACE USER` of the owner's own account looks the same, and so has the next start apply the entries again.
