# On MariaDB, a snapshot lost rows after a schema change

**Found by** an independent check of clients' records, and by a review of the design of builds.

**Problem.** A transaction took its snapshot during `ALTER TABLE ... FORCE` or `ADD INDEX`, and first read the table afterwards. A sum showed 299,924 of 300,000 accounts, with no error.
A swap by `RENAME`, as of `pt-online-schema-change`, did the same, and so did an exchange or a drop of a partition.

**Cause.** InnoDB refuses only a snapshot from before it began to make a table or an index. It keeps no earlier versions of what is written during a build, and it knows nothing of names. A stock server does the same.

**Fix.** A snapshot reads no table whose rows were replaced after it. `innodb/replaced` counts each swap of an index or a table, each rename, each dropped partition, and each instant change that drops or renames a column.
A plain read whose snapshot has not seen its table's count gets 1412. The check comes as the table is locked, since a search of a dropped partition reads nothing.

| Option | Why not |
|---|---|
| Compare positions of the log | A change frees its table before the member has its position, so a statement that had only waited for the table would fail |
| Refuse every snapshot from before any schema change | A dump would fail for a table that it never reads |
| Note drops in the engine's `drop_table` alone | Tried. `DROP PARTITION` does not pass there, but goes to the handler's `delete_table` |

**Cost.** A transaction at `REPEATABLE READ` that spans such a change gets 1412, even if it would not have used the new index or the dropped column. Each table that is locked for plain reads costs one atomic load.

**Tests.** The three `snapshot-loses-rows-` scripts in `tests/fixed-bugs`. `snapshot-outlives-a-change-of-its-table` plays 14 changes that replace rows, and four that must refuse nobody. The SQL fuzzer's seeds from 3000000 on hold snapshots across random builds.
