# A failover waited for a large `DROP`

On MariaDB, a replica must run a chosen schema change before it takes over, and a `DROP` cannot be undone halfway, so no time limit applied to it.

## Many tables

At 20 ms a sync, a crash just after a `DROP DATABASE` of 400 tables stopped writes for 52 and 54 s, and the statement itself had stopped them for as long. That is about seven syncs a table.
On this machine's own disk, with crowded cores, 1,000 tables took 5.1 s on the primary and 4.9 s on its successor.

| option | verdict |
|---|---|
| Leave out the syncs until the statement ends | Not built. They are what lets the server recover from a power cut in the middle, and the time would still grow with the tables |
| Log it as many small statements | Not built. Rights, foreign keys and the statement's ID all concern the whole |
| Refuse more than a fixed number | Not built. A number that is safe at 20 ms would refuse what takes 0.3 s on a quick disk |
| **Allow 50 tables always, and more if they would take at most 7 s** | The primary times nine syncs in its data directory, and reckons seven of the median and 3 ms for each table |

It covers `DROP` of tables, sequences and databases, `CREATE OR REPLACE DATABASE`, `RENAME TABLE` and `TRUNCATE`. The statement gets 1041 before anything is logged, and a cluster with one store is exempt.
The case above was refused in 0.2 s. A `DROP TABLE` of 50 then took 7.4 s, and a crash just after it stopped writes for 6.4 s. The test is `mariadb::apply::failovers::a_statement_on_more_tables_than_the_disk_has_time_for_is_refused`.

**Cost.** Such a statement must be split, and a `RENAME TABLE` is then no longer atomic. `synod follow` gets the same refusal if its source has run one, which was not tried. Beyond 50 tables the verdict depends on the disk and its load. The figures are those of a `DROP`, and were not measured for the other statements or for partitions.

## A large file

InnoDB removes the name first, and the statement then waits as it closes the file. The library's `unlink` now holds any table's file of 64 MiB or more. Once the removal is durable and nobody else has the file open,
a thread frees it [a little at a time](../deleting-files.md). A second link would have done too, but a crash would leave it behind, where the kernel frees a file without a name by itself.

Dropping a table whose file had 2,000 MiB took 0.29, 0.33 and 0.39 s before, and takes 0.06 to 0.08 s now. No larger file was tried.
The test is `mariadb::apply::failovers::the_large_file_of_a_dropped_table_is_freed_in_the_background_unless_it_is_open`.

**Cost.** The space comes back some seconds after the statement, and a server that ends meanwhile frees the rest at once.

**Still open.** Making or altering very many partitions is not judged. Neither is a replica whose disk is slower than the primary's, and 50 tables take over 10 s at 30 ms a sync.
