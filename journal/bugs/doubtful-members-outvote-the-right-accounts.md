# Members with replayed accounts outvoted the one with the right accounts

**Found by** CI, which hung for an hour in `a_statement_about_accounts_does_not_stand_in_for_the_first_logging_of_the_users`. Its output named no test. The folder that the test had left did.

**Problem.** Two MariaDB members had replayed statements about accounts from below format level 3, and so had accounts that were long removed. The primary had the right ones, but a run of `GRANT`s kept it from logging them for two seconds. The comparison came first, and the two outvoted it. It set its sound rows aside, and was rebuilt. The test then sent its `GRANT`s to that replica for ever.

**Cause.** A member that doubts its accounts admitted no client, but still had a vote in the comparison.

**Fix.** Such a member gives no snapshot. That is decided while its commits are held at the snapshot's position, since the doubt ends with a record. A restore still gives one, since it doubts only what it has made itself.

The test's loop now has a deadline. In CI, any test that keeps its folder for 15 minutes ends the run, under its name and with its processes' last messages.

**Cost.** `synod verify` fails until the primary has logged its users, which usually takes a second.

**Tests.** `older_folders::accounts::members_that_have_replayed_old_passwords_are_not_compared`. Without the fix, `synod verify` compared both. Two attempts to play the whole race failed: a lock on a table of users, which was to delay the primary, put that in doubt itself or kept it from starting.
