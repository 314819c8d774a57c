# Tests for the open bugs

## The problem

About forty entries of [the known issues](../README.md#known-issues) had no test. Many came from reading the code, so nobody knew whether they were real.
CI had three minutes to spare, and one expected failure that misses its bug by chance fails the whole run.

## Options

| Option | |
|---|---|
| Expected failures among the system tests | They always run. But several need a slow disk for a minute or two, and a limit on time |
| Scripts that CI always plays | Together they take over ten minutes |
| **Scripts that are played on request,** by `--all` or by name | They cost CI nothing, and can rot unseen between releases |

Each script has a control that leaves out the cause, and was played both ways. An entry that only described the design, such as the time of a crash recovery, moved to the page about that feature.

## What they showed

These are single runs on crowded cores, with delays added to the disk.

| A failover on MariaDB after | Writes stopped for | In the control |
|---|--:|--:|
| a cascade into 8,000 cold rows, at 3 ms a read. The control deletes them directly | 26.4 s | 3.5 s |
| a `DROP DATABASE` of 400 tables, at 20 ms a sync. The control has 4 | 52.1 s | 1.5 s |

A follower that cannot hear a sick primary never won in the simulator if its link was cut from the start. With the cut at other moments it won in 17 of 420 stories, and 15 of those had a second handover.

Status said healthy all the while that a hung postmaster let nobody in.

## Wrong guesses

- We expected a primary that is lost in the `CREATE` of a partitioned table to be rebuilt. It kept its rows. It takes a change of partitions, such as `CONVERT PARTITION`.
- Status seemed to notice a frozen router. It had found the router's pid file beside `admin.toml`, so the script now uses a copy of that file elsewhere.
- One script reported a bug of its own making: its `GRANT` on one database hid the user's wider rights, and so writes failed.
- A preloaded fault did nothing in PostgreSQL, whose account could not reach the library's folder.
- Locking `mysql.synod_doubtful_users` on a replica for 75 s through a `GRANT` did no harm in three runs on a new cluster. We know of no change that mended it, so the entry stays.
