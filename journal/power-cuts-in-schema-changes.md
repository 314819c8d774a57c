# A power cut inside a schema change

Decided on 2027-01-05, and it holds: the library is preloaded, and makes each rename and removal of a table's file durable before the server goes on.

**The problem.** In about 2% of the SQL fuzzer's seeds, InnoDB refused to start after a power cut: "Missing FILE_CREATE, FILE_DELETE or FILE_MODIFY
before FILE_CHECKPOINT". 1,310 kills of a stock server had not reproduced it, and nothing kept it from striking every member in one blow.

## The cause

`TRUNCATE t` renames `t.ibd`, and makes a new file of that name. InnoDB syncs a redo record before each step, but never the folder. So after a power cut the redo
can hold both steps, and the folder neither. Recovery finds no file under the new name, and so keeps the old tablespace under `t.ibd`. It then reads that a later
tablespace has that name, blanks the first one's name (`deferred_spaces.add`), and takes the blank for a missing record. That needs a first page that was never
flushed, and so a young table. After a kill the folder is at most one step behind, which recovery allows for.

To see it at will, we stopped a stock 10.11.19 before and after each sync, and after each rename and removal, of 22 statements on an ext4 image. The table counts the stops
after which the server did not start, or could not read a table, in the 14 statements on tables without partitions:

| | stops | did not start | could not read a table |
|---|--:|--:|--:|
| a kill | 594 | 0 | 0 |
| a power cut | 594 | 18 | 26 |
| a power cut, with the folder synced after each rename and removal | 594 | 0 | 3 |

The last three are in `DROP TABLE`. The server links its entry into `ddl_recovery.log` without a sync, and then has InnoDB drop the table. The definition stays, and gives 1932.

## Options

| option | against |
|---|---|
| `innodb_force_recovery`, or mending the folder before a start | It would have to read the redo log, and guess. Most of the damage was not this message, but a table that was silently gone |
| Mount with `dirsync`, or `chattr +D` | The first is the operator's to forget, and XFS lacks the second. Neither helps `DROP TABLE` |
| Sync from the provider's hooks into InnoDB | One call of a hook takes several steps. A recovery renames files too, and runs without the provider |
| **Preload the library, and take the place of `rename`, `unlink` and `open64`** | One more fsync for each, and the system ignores `LD_PRELOAD` for a program with file capabilities. The provider checks that |

A new file's name is not synced, since InnoDB's recovery makes a missing file anew from its redo record.

The first guesses were FULLTEXT's auxiliary tables, our starting the server more than once, and the harness. A stock server shows it without any of them.

## Partitioned tables

The other 8 statements were on a partitioned table, and did not say so. There even a kill left a table unreadable (1696, 1932 or 1194) after 76 of 286 stops,
with its definition old or new. A `TRUNCATE` could be left done for one partition. Nothing in the files tells all of those states from a whole one, since
an instant `ALTER TABLE` commits in InnoDB before any file changes. So a statement that names such a table counts as one that a crash can split: it waits until a replica
is past the last of those, and a crash inside it costs that member its rows.

## Foreign keys

The same sweep over 18 kinds of `ALTER TABLE`, with kills alone, found two more gaps in a stock server. A foreign key that is added or dropped in place can be committed
beside the old definition (2 of 17 stops). And when the recovery finishes a copy, the table's foreign keys go with the old table (5 of 50 stops).

| option | against |
|---|---|
| Count every `ALTER TABLE` of a table with foreign keys as one that a crash can split | That is most of them, and for all the hours that one may run, while the gap is a few fsyncs at its end |
| **Sum all foreign keys before it, and again after the recovery** | One more query. A change of them that is whole, but not yet in the marker, costs the rows too |

A statement that speaks of foreign keys waits for a replica, as those do that a crash can split. At first other `ALTER TABLE`s did not, since their gap
seemed too short to matter. But the primary then copies a parent while both replicas add or drop a key, as in any ordinary migration. With all three servers
killed at the end of that copy, 4 of 51 rounds cost every member its rows, and a cluster whose log had been trimmed did not come back.
So while there is any foreign key, every `ALTER TABLE` waits too. That costs a migration its overlap with the quickest replica.
A session with table locks is let through, since it would get 1205 after two seconds, and a dump disables each table's keys under a lock.

The copy of a table that a foreign key *refers to* fails otherwise: the recovery cannot drop the old table, and leaves it with the copy's definition (3 stops).
The copy's file is then still there, which is how we tell.

## What else the sweep found

Run against a replica of a whole cluster, with a second power cut during its recovery, the sweep found two more statements that had passed for whole.
The recovery undoes the renaming of a view, but gives its file a new timestamp. And it finishes an `ALTER TABLE` in place, but not its move to another database.
So the list of statements that the server makes atomic is only as good as the sweeps behind it. `tests/cluster/mariadb/power_cuts.rs` takes any statement.
