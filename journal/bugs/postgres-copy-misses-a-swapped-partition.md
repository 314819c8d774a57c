# A `COPY` missed a swapped partition

**Found by** an independent test of [the check of snapshots](postgres-snapshot-loses-rows-after-a-change.md).

**Problem.** At `READ COMMITTED`, a `COPY` or a `STABLE` function that had waited for a swap of a partition missed that one's rows.

**Cause.** It takes its snapshot before its locks, and that level was not checked.

**Fix.** At any level, a statement gets 40001 if it reads a partition that has rows and is new to its snapshot, in a table that has lost another since. Dropping an old partition and adding an empty one refuses nobody.

**Cost.** One lookup in the catalog cache for each table of a statement, which was not measured. At `READ COMMITTED`, an `EXECUTE` or a `STABLE` function that has waited for an exchange of partitions gets 40001 even if it would have been right. An independent test saw that in 6 of 26 shapes.

**Still open.** On the primary, such a statement misses the rows of a table that was rewritten, as on a stock server: `tests/known-bugs/postgres-copy-misses-a-rewritten-table.py` asks both. Refusing that was tried before and undone, because the catalogs do not tell a rewrite from `CLUSTER`, behind which payments then failed.

**Tests.** `tests/fixed-bugs/postgres-copy-misses-a-swapped-partition.py`.
