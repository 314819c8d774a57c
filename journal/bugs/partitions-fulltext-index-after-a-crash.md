# After a crash, a partitioned table's FULLTEXT index hid new rows

A member that had crashed found only 5 of 10 rows that were written afterwards, while its rows were right. The fuzzer met the warning `cannot check the FULLTEXT indexes` in seed 50027.
The SQL fuzzer found it.

A start mends such indexes, since InnoDB would give new rows the numbers of deleted ones. It took InnoDB's name of a partition, such as `t#P#p0`, for that of a table, found none, and went on.
It now names the table and the partition or subpartition.

Test: `mariadb::apply::fulltext::a_row_that_is_written_to_a_partition_after_a_crash_is_found`.

Cost: a few queries for each such partition at a start, not measured. Rows that an earlier build has hidden stay so until their index is made anew.
