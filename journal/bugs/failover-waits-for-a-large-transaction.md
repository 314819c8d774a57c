# A failover waited for a transaction of millions of rows

On MariaDB, a crash of the primary just after a transaction of 4,000,000 short rows stopped writes for 17 s. A replica must apply it before it takes over, and only its bytes were limited.
It was known before, and the check of the promises showed it at da5c29de.

A commit is now refused with 1041, before anything is logged, if InnoDB has changed over 500,000 rows for it, or if those have over 1,000,000 entries in indexes. Up to 100,000 rows [may have more if they are quick](failover-waits-for-many-indexes.md).
A row has one entry for each index of its table. Cascades count, with four entries a row. Temporary tables and what was rolled back do not.

A limit on rows alone failed: after an update of five indexes in 500,000 rows, writes stopped for 26 s. A late acknowledgement would not help, since a replica must apply what is chosen either way.
A limit of 4 s of the processor's time was tried too, and undone. On a busy machine it refused an update of five indexes in 100,000 rows, which is promised to work, and no program could know its verdict beforehand.

The tests are `mariadb::apply::failovers::a_transaction_of_too_many_rows_is_refused_also_if_they_cascade` and `mariadb::apply::failovers::a_transaction_of_fewer_rows_is_refused_if_they_have_too_many_entries_in_indexes`.
On a busy machine, one run each, writes stopped for 2.6 s after 500,000 inserts, for 3.6 s after an update of one index in 400,000 rows, and for 6.7 s after one of five indexes in 166,666, which is the most that is allowed.
A dump of 400,000 rows with six indexes was loaded as `mariadb-dump` had written it.

**Cost.** Larger transactions must be split, and so must the tables of a dump that was made with `--no-autocommit`. An update counts also for the indexes that it does not change.

**Still open.** Within those entries, waits for the disk are not counted, so with [indexes beyond memory](failover-waits-for-many-indexes.md) a replica can still take longer.
