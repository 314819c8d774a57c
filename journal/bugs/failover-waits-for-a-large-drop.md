# A failover waited for a large `DROP`

On MariaDB, a replica must run a chosen schema change before it takes over, and a `DROP` cannot be undone halfway, so no time limit applied to it.

## Many tables

At 20 ms a sync, a crash just after a `DROP DATABASE` of 400 tables stopped writes for 52 and 54 s, and the statement itself had stopped them for as long. That is about seven syncs a table, without the server's log of schema changes, whose synchronous writes that script did not slow.
On this machine's own disk, with crowded cores, 1,000 tables took 5.1 s on the primary and 4.9 s on its successor.

| option | verdict |
|---|---|
| Leave out the syncs until the statement ends | Not built. They are what lets the server recover from a power cut in the middle, and the time would still grow with the tables |
| Log it as many small statements | Not built. Rights, foreign keys and the statement's ID all concern the whole |
| Refuse more than a fixed number | Not built. A number that is safe at 20 ms would refuse what takes 0.3 s on a quick disk |
| **Allow 50 tables always, and more if they would take at most 7 s** | The primary times nine syncs in its data directory, and reckons thirteen of the median and 3 ms for each table |

It covers `DROP` of tables, views, sequences and databases, `CREATE OR REPLACE DATABASE`, `RENAME TABLE` and `TRUNCATE`. The statement gets 1041 before anything is logged, and a cluster with one store is exempt.
The case above was refused in 0.2 s. A `DROP TABLE` of 50 then took 7.4 s, and a crash just after it stopped writes for 6.4 s. The test is `mariadb::apply::failovers::a_statement_on_more_tables_than_the_disk_has_time_for_is_refused`.

The first version reckoned seven syncs, and nothing for a view or a name without a table. Its own test was then oddly slow. With those writes slowed too, at 10 ms, one run each on crowded cores gave this many syncs' time:

| dropping a table | the same in a `DROP DATABASE` | renaming it | a name without a table | a view | emptying a partition | dropping it |
|--:|--:|--:|--:|--:|--:|--:|
| 12 | 12 on a replica, 18 on the primary | 13 | 8 | 6 | 6 | 3 |

So every item in the statement's list now counts. Counting the names that the server gives was tried first, and was wrong: they have both sides of a renaming, and the parents of foreign keys.
One table with 60 parents counted as 121, and at 12 ms a sync could be neither emptied nor dropped. Twenty tables with three keys each counted as 140.

Single runs of `DROP DATABASE`, on tables with two or three foreign keys each and crowded cores:

| a sync takes | refused | allowed | which took | a crash then stopped writes for |
|---|---|--:|--:|--:|
| 0.2 ms | | 300 tables | 0.9 s | not tried |
| 2 ms more | 300 and 201 tables | 151 | 4.5 s | 3.7 s |
| 5 ms more | 300 | 89 | 5.7 s | 4.9 s |

The limit moves with the load: the 201 were refused just after an error had named 203.

**Cost.** Such a statement must be split, and a `RENAME TABLE` is then no longer atomic. `synod follow` stops if its source has run one, and says to make the change by hand and `--skip` it. Beyond 50 tables the verdict depends on the disk and its load, so a test framework may be unable to drop a large application's database on a slow disk.

## A large file

InnoDB removes the name first, and the statement then waits as it closes the file. The library's `unlink` now holds any table's file of 64 MiB or more. Once the removal is durable and nobody else has the file open,
a thread frees it [a little at a time](../deleting-files.md). A second link would have done too, but a crash would leave it behind, where the kernel frees a file without a name by itself.

Dropping a table whose file had 2,000 MiB took 0.29, 0.33 and 0.39 s before, and takes 0.06 to 0.08 s now. No larger file was tried.
The test is `mariadb::apply::failovers::the_large_file_of_a_dropped_table_is_freed_in_the_background_unless_it_is_open`.

**Cost.** The space comes back some seconds after the statement, and a server that ends meanwhile frees the rest at once.

**A try to break it,** by somebody else, on three members with files of 80 MiB, once each: three kinds of rebuild, `TRUNCATE`, `DROP` of a table, a partition and a database, and emptying a partition.
While a file was still held, all members were crashed, or only the primary, or all were stopped. A table was also rebuilt beside a backup, which was then restored, and beside the rebuilding of a member.
Every member had the right rows, a second link to a file kept its size, and no file was held 2 s after all served again. No fault was found in this.
But on a full disk the `DROP` itself gets 1040, though the manual said that it goes on. That is a known issue now. Its script gets the same 1040 from 0f3f3aec, so the manual was wrong then too.

**Still open.** Making or altering very many partitions is not judged, and a view counts as half a table in a `DROP DATABASE`. A replica's disk may be slower than the primary's, and 50 tables take over 10 s from about 16 ms a sync.
