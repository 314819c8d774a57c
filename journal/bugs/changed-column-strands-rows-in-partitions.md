# A changed partitioning column stranded rows

**Found by** independent tests of schema changes.

**Problem.** After a new collation for a partitioning column, or an exchange of its name with another's, searches missed rows. An update that found them by a scan stopped the replicas.

**Cause.** The server asks InnoDB whether the change needs a copy, and InnoDB knows nothing of partitions. Only a copy sorts the rows anew.

**Fix.** A change that does not copy must leave each column that chooses the partition with its name and its kind, and fill no `NULL` in it. That covers subpartitions, `KEY ()` and the sources of virtual columns. Otherwise it is refused, unless the table is empty.
To copy in its place was rejected: a replica of an earlier release would not, and its rows would then lie elsewhere.

**Cost.** Such a change must say `ALGORITHM = COPY`. Rows that are stranded already stay so until the table is copied.

**Tests.** The script of this name in `tests/fixed-bugs`, `swapped-column-strands-rows-in-partitions.py` and `new-collation-strands-rows-in-partitions.py`.

## An independent test of the fix

The fix judged each column alone. But `KEY` hashes its columns in the table's order, and a new primary key can give `KEY ()` other columns. Searches then missed 33 of 40 rows. Each `KEY` must now have the same columns in the same order.
The test is `tests/fixed-bugs/moved-column-strands-rows-in-partitions.py`.
