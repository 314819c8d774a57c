# A member stopped at a grant to a user who had been removed

The log had a `GRANT` to a configured user whose entry was removed later. A member that replayed the log lacked the account, got another error than the primary, and stopped.
With two such members all writes stopped. A view over one whose definer had been removed did the same. A reviewer of the runtime found it at da5c29de.

The statement now [meets the users of its time](old-password-works-after-rebuild.md). A missing definer gets a locked account that may read, for the one statement. If an
earlier build has logged the statement, a member that catches up forgives an error that only says which accounts exist, as a restore does.

Test: `mariadb::accounts::configured_users::a_member_that_replays_the_log_ends_with_the_accounts_of_the_others`.

Cost: a true difference in accounts that such an old statement would have shown is left to the comparison.

An attack stopped all writes in two more ways: with a new view while the replicas had already lost the definer's entry and the primary had not, and with an old one whose definer
had since been made read-only. Every applier now stands in for both kinds of definer, which cannot log in meanwhile. The test is `a_view_stops_no_replica_that_lacks_its_definer_or_has_made_it_read_only`.
