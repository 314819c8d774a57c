# A cut-over with different rows

**Problem.** The old server ran in Tokyo's zone and the cluster in UTC. `ALTER TABLE t MODIFY paid DATETIME` came just after the comparison. The cut-over succeeded, and the two were nine hours apart.

**Cause.** The comparison assumed that rows which were the same stay so. That holds for row events, but each side runs a schema change for itself. A `RENAME` can also give a table that was not compared the name of one that was.

**Options.** Starting over after each schema change would never end on a large database with an hourly `TRUNCATE`. Looking for names in the statement depends on its spelling.
So each table's result now counts only for its InnoDB IDs and its definition. The mark counts schema changes, since after a failover another follower may apply one.
The comparison is repeated until that count stands still, and the old server is reopened if it moves during the closing.

**Cost.** A server that changes its schema every second is never cut over.

## Found in the same reading

- **`binlog_ignore_db` and `binlog_do_db` were accepted.** A quiet database then passed the comparison, and a later write to it was lost. Such a server is now refused.
- **A failed schema change was passed over** if its follower lost the answer, since its ID read `committed`. Comparing definitions cannot tell, because a swap of like tables leaves them as they were.
  While a cluster follows, every member now lists a change that failed without effect among its void ones.
- **A frozen server held up the comparison, or a followed schema change, for ever.** Either may rightly take hours, so no timeout fits. The client now tries a login every 5 s while it waits.
- **`ALTER EVENT` and `CREATE ROLE` made the follower the definer or the administrator,** and the cut-over then refused. The event's own sender is now written into the statement.

**Tests.** All are in `mariadb::server::following`: `a_comparison_outlasts_...`, `a_schema_change_that_failed_...`, `a_server_that_leaves_...` and `all_kinds_of_changes_...`.

## Found in a later reading

- **That list missed [changes that were taken over](../taking-over-schema-changes.md).** A successor whose own run failed still answered `committed`, so the follower passed over the change.
  And a primary on which it alone had failed went on answering `void` after a successor had run it, so a follower could have sent it twice.
  The successor now lists its failure, and a member that applies a change takes it off its list. Listing a failure only once its result is chosen would leave a moment, or a crash, in which the ID reads `committed`.
  The test is `all_members_tell_a_follower_...`.
- **`synod check` advised keeping an empty `secure_file_priv`,** as it does for any setting that an options file may change. An account with `FILE` could then have read a member's key. It now advises against that.
