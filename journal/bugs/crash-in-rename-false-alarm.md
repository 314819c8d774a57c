# A kill inside a renaming gave a false alarm

A store was killed inside a `RENAME TABLE` of a table with triggers, which failed or ended where it began. It then stopped with "left other
definitions", though they were the same. Its recovery had worded the triggers' file anew. So the second run changed no byte of it, and a file counted
for the digest only if its bytes had changed.

A file now counts if its meaning has changed. Files that end in `~` do not count, and nor does a database's empty comment, which the server writes or
not by its cache.

Test: `mariadb::false_alarms::a_kill_inside_a_renaming_that_ends_where_it_began_costs_nothing`. Cost: a digest of an earlier build is not compared
with one of this build, as between releases of the server. That holds during an upgrade, and when an old log is replayed. The errors are still
compared, and so are the members.
