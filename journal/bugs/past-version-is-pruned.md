# `AS OF` missed a row of a table with partitions by time

**How it showed.** A [stress run on history](fast-clock-drops-history.md) missed rows. We first took it for the first second of a partition, and for searches by key.
A script that asked for 16 moments around partitions of two seconds missed 4. All lay in a partition's *last* second, and the key made no difference. A stock server does the same.

**Cause.** `AS OF t` becomes `row_end > t`. The server chooses partitions by whole seconds, and takes a bound that is left out to mean the next second. So it skips the partition that has the rest of that second.

**Fix.** For the column that ends a version, `>` narrows a range as `>=` does, and `<` as `<=` (`bounds.rs`). The condition is still tested on each row.
Giving up all ranges on that column would have been as short, but each `AS OF` would then read every partition.

**Test.** `mariadb::reads::plans::a_past_version_is_found_in_the_second_in_which_its_partition_ends` missed all 15 versions without the fix, also by `BETWEEN` and by `row_end < t`.
Its first draft asked at once, and `AS OF` passed without the fix: the miss needs a later partition to be in use.

**Cost.** Such a query may read one more partition.
