# A build beside writes spoiled an index

**Found by** an independent test of MariaDB's schema changes.

**Problem.** An index on a virtual column got its entries in each writer's time zone. Searches missed rows, and a unique key admitted duplicates, which then stopped every restore.
A new collation for an indexed column left wrong entries too. Each member's purge marked that index as corrupt at another time, so a later change could stop all writes.

**Cause.** While InnoDB adds an index to the present table, each writer makes its entries by the present definition. There the column has its old collation, and a virtual column has no index yet, so it is computed under the session's settings.

**Fix.** Writes go on beside a new index only if the statement leaves every column as it is, and indexes no virtual one. The operations that may accompany it are listed: those on other indexes, on foreign keys, and on the table's name and options.
Any other such statement holds up writes under the time limit, whose error advises `FORCE`. That builds the whole table by the new definition. Writes to it go on, unless it has an indexed virtual column. Only the primary decides, so replicas of the last release follow.

At first no index on a virtual column was built. That failed two tests of builds, and left such a table no way to take writes meanwhile.
So one is still built if every virtual column has only integers, text, and a few listed functions that no setting affects.

A rule about the indexed columns alone was not taken. In one run a new collation had spoiled an index on another column.

**Cost.** On a large table these statements get 1969 after a second, unless they say `FORCE`. An index that is spoiled already stays so until its table is rebuilt.

**Tests.** The `build-` scripts and `spoiled-index-stops-all-writes-at-the-next-change` in `tests/fixed-bugs`. `build-is-only-for-sound-indexes` says which statements are built, and checks each result with `CHECK TABLE ... EXTENDED`.
