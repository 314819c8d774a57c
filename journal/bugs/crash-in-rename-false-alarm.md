# A kill inside a renaming gave a false alarm

A store was killed inside a `RENAME TABLE` of a table with triggers, which failed or ended where it began. It then stopped with "left other
definitions", though they were the same. Its recovery had worded the triggers' file anew. So the second run changed no byte of it, and a file counted
for the digest only if its bytes had changed. A reviewer of schema changes found it at da5c29de.

A file now counts if its meaning has changed. Files that end in `~` do not count, and nor does a database's empty comment, which the server writes or
not by its cache.

Test: `mariadb::maintenance::false_alarms::a_kill_inside_a_renaming_that_ends_where_it_began_costs_nothing`. Cost: a digest of an earlier build is not compared
with one of this build, as between releases of the server. That holds during an upgrade, and when an old log is replayed. The errors are still
compared, and so are the members.

An attack found that cost too high: in an upgrade or a restore, a table that came out otherwise no longer stopped its member. A change that succeeds and touches only the files of tables
and views is now summed in the earlier way if its result was, and on the primary until the upgrade is finished. Test:
`mariadb::maintenance::false_alarms::a_change_of_tables_is_summed_as_earlier_builds_do_until_an_upgrade_is_finished`.
