# A restore kept a right that had been revoked

`REVOKE ... FROM late, clerk` named a configured user who was added after the backup. The replay lacked that account, the server stopped there, and the clerk kept the right.
A `GRANT ... IDENTIFIED BY` also left the old cluster's user in the new one, with a password. It was known before, and reviewers of operations and of security showed it at da5c29de.

The statement now [meets the users of its time](old-password-works-after-rebuild.md), and the new cluster's first start drops those. A `GRANT` or `REVOKE` that an earlier build has logged,
and that fails for a missing account, is run again for each of its accounts alone.

Test: `mariadb::accounts::configured_users::a_restore_lacks_a_right_that_was_also_revoked_from_a_newer_user`. The test of every kind of statement in `backup::replaying` demanded the warning, and now demands that there is none.

An old `GRANT ... IDENTIFIED BY` [has its own fix](old-grant-makes-a-removed-user.md).

Cost: none beyond that of the other fix.
