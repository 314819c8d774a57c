# Backups, and restoring to a point in time

Replication copies a mistaken `DROP` within milliseconds, and the log that could undo it is trimmed within a minute at peak. Most of
what a restore needs was there already: a replica can make a checkpoint, the log is chained by a running checksum and has commit times, and a
cluster can be founded with rows. The choices below were made by argument, and only the chosen side was built.

## How the log waits for an archive

| option | why not |
|---|---|
| An open subscription holds the log | The hold ends with the archiver, which is just when it is needed |
| Each log node keeps a file with the archived position | The archiver must reach every node, and a new or rebuilt member starts without it |
| The archiver is a learner | It would need a member's number, a certificate and a disk, and would show as a broken member while it is down |
| **The position is part of the membership** | chosen |

The membership already outlasts everything, reaches every member, and is what the leader reads when it works out what is still needed. So
the core gained one line: the archived positions join that minimum. The budget, the filling of holes and the metrics on every node followed
by themselves. The price is a membership record for each segment, about one a second, and one every 30 s on an idle cluster. The second
kind is there because the lag in seconds is measured from the last time at which the archive was known to be current.

Those records compete with real changes, since only one may be under way. So seeds from 10^13 on give the simulator an archiver that reports every
10 ms, 100 ms or second, and goes on while the cluster heals and is forced. Each run checks that no node may trim what is not archived, and also removes a member
and adds it back. Of 35,656 such seeds none was starved, and one failed. In 10000000008655 one of three voters was rolled back without a trace, and 94 ms
later the last act emptied the disk of another, which was the only witness. That is a majority of disks, so the simulator had gone beyond the promises, and the archiver had no part in it.

## What is in the place

**A catalog, and not just a listing.** A listing cannot show that the last segment is gone, or tell a backup that lost its last file from
one that was never finished. One catalog, changed by compare-and-swap, settles both, and also orders two archivers and a prune among
themselves with no lease. S3 has conditional writes. `object_store` has none for a folder, so there a file lock stands in.
*One file was too few: it is [now kept twice](restorable.md#the-catalog-is-kept-twice).*

**Pieces, and not multipart uploads.** A checkpoint's files are put end to end and cut into 8 MiB. An upload in parts cannot be resumed
through `object_store`, and leaves invisible garbage when it is killed. With pieces, a listing says where to go on. The transfer between peers could not be
used as it was, because on resuming it hashes the whole of a file's beginning again, which for one table of a terabyte is an unthrottled read of that size.
So a backup asks for ranges, which also gives it the pace.

**Segments are found backward.** An archiver that is killed between writing a segment and counting it leaves a file that overlaps the next.
That is harmless until `synod member force` gives up the end of it: then two files start at the same tip, and only one is history. Walking
forward would have to guess. Walking back from the catalog's last running checksum cannot go wrong.

**One place, one history.** After a forced recovery the archive could have branched, as PostgreSQL's timelines do. But then a position would mean
two things, and the archive may be the only copy of commits that were acknowledged. So the place is refused, and stays as it is.

## Replaying

A restore could have started a one-member cluster and fed its log. That pays for Paxos and a second write of every byte, and the log refuses
transactions of other epochs. Instead the runtime's `replay` gives batches straight to `Engine::apply`. On MariaDB the server is started with no
network, and its provider reads them from the standard input, so that the appliers of a replica, which merge 64 transactions and run side by side,
do the work unchanged.

Three things would have given wrong answers, and were found by reading before they ran:

- **A restored cluster began again at epoch 11.** A client that asked it about `21-4711` would have heard of the new cluster's own epoch 21:
  `aborted`, for a payment that was restored. It is now founded above the archive's last epoch, and says `forgotten`.
- **MariaDB logs a schema change before it knows that it may run it.** A replay that stops between the statement and its result runs, with every
  privilege, what the primary denied. A restore now never ends there. Two guesses at such a statement for the test were wrong: `DROP DATABASE mysql`
  and a `DROP` under `LOCK TABLES` are refused before they are logged. A trigger with another's `DEFINER` is not.
- **The stand-in's checkpoint was "at this position or later".** That suits a peer, but a restore to that position would have held more. The
  position is now read from the copy.

A fourth was found by its test. `humantime` reads `03:00:01.5+02:00` as three o'clock in UTC, so `--time` would have restored two hours too
much, the mistake included. It now uses `chrono`, which `object_store` had brought in anyway.

A fifth showed in a run by hand: the archiver read its certificate once, so after a renewal and a revocation it was refused for good.

## What a hostile review found

Each of these was reproduced, and has a test.

| what happened | now |
|---|---|
| Two restores of one archive were founded in the same epoch, 10,000 elections above its last. The second called an ID of the first `committed` | The epoch comes from the time of day, as that of `synod member force` does. The price is long IDs. 2,000 simulated clusters that were founded in such an epoch passed |
| `--before` the *result* of a `DROP` on MariaDB ran the `DROP`, since a restore that would end at a statement was moved forward | `--before` only moves back |
| In a restored or adopted cluster, `--time` with any time before its founding gave the founding rows, whose commit time is zero | It is refused, unless a backup of those rows is older |
| A `create` that waited to resume a backup found the checkpoint gone, because another had finished it, and deleted the whole backup's files | It deletes only what the catalog no longer counts |
| A backup that was read from a lost member during `synod member force` was called whole, with rows that had been given up | The history is checked again after the copy |
| The archiver exited for good if it reported to a leader that had just lost its followers | The report waits |
| `prune --keep-for` dated a backup by its beginning, which on MariaDB may be hours before its rows | It goes by the rows |

Backups that were taken during a storm of schema changes on MariaDB had the same tables as a replay to their position, even one between a statement and its result.

## What it costs

`bench/backup` with 200,000 accounts, for 10 or 12 s a step, with the whole cluster, the load and the archiver on four cores of a machine whose load
average was above 55. So the CPU times mean something, and the rates and latencies little.

| | stand-in | MariaDB, uniform | MariaDB, Zipf |
|---|---|---|---|
| runs | 4 | 1 | 1 |
| replay, µs of CPU a payment | 3.1 to 3.9 | 29 | 33 |
| replay, payments a second | 375,000 to 429,000 | 78,000 | 52,000 |
| the archiver, µs of CPU a payment | 2.3 to 3.4 | 7.2, at 8,900 a second | 23, at 2,500 a second |
| archived bytes a payment | 143 | 234 | 234 |

At 30,000 payments a second on the stand-in, with the folders in memory, p99 was 9.9 ms both beside the archiver and beside the archiver and seven backups
in a row. In three runs on the shared disk it was 25 ms to 5.5 s with them and 99 ms to 1.2 s without, and was never highest in the step with the backups.
That is the machine's noise, so it was run again [on quiet cores](#on-32-quiet-cores).

**That was short of 90,000 payments a second on MariaDB.** Under Zipf's law nearly every job of 64 payments touches a hot account of the job before, so the appliers
mostly took turns. In a profile, finding, changing and inserting rows was 28 of the appliers' 50 parts, so opening the tables once a job instead of once a statement would
have gained less than a factor of two. So a replay now sums up each 32 MiB of write sets, and writes only the last version of each row, in the order of the keys. The shares
of a sum have no row in common, so the appliers run side by side.

| on four shared cores, at a load average of 26 to 107 | before | after |
|---|---|---|
| one archive of 224,185 Zipf payments, payments a second in two runs | 32,000 and 38,000 | 94,000 and 222,000 |
| the same, µs of CPU a payment | 23 | 9 to 10 |
| `bench/backup`, Zipf, about 50,000 payments | 29,000 a second, 21 µs | 67,000 a second, 6.3 µs |
| `bench/backup`, uniform, about 165,000 payments | 32,000 a second, 26 µs | 62,000 a second, 12 µs |

The rates are mostly the machine's noise. By its CPU time here, 90,000 a second takes about one core; the larger runs below took two to three.

A sum is right only where the order of rows does not matter. A second unique key, a foreign key, a key of text or a table's history each make it matter, so a transaction
that touches such a table ends the run and is applied as before. A workload in which most do gains nothing. A row that is inserted and deleted again is still written,
or its `AUTO_INCREMENT` number would be given out twice. The test's first version passed with every table summed up: its rows were so large that the window was full before the
run was long enough.

Two more runs by hand, one on each engine, froze the primary, froze and killed each log node in turn, killed the archiver, added a member, switched over
and removed a member, all under load. The 53,000 restored rows were the same as the cluster's, byte for byte.

## On 32 quiet cores

Commit 35c54cd, with the cluster, the load and the archive on one machine and one ext4 disk, and default settings: 1,000,000 accounts, and 30,000 payments
a second offered for 20 s a step. The three commands took turns with `bench/binlog`, and these are all the runs. Each step gives payments a second, and p99 in ms.

| `bench/backup` | run | alone | with the archiver | and backups | backups | payments replayed | a second | µs of CPU each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--engine rowstore` | 1 | 29,996; 5.5 | 29,997; 5.6 | 29,997; 6.7 | 8 | 1,200,002 | 377,359 | 4.5 |
| | 2 | 29,996; 6.2 | 29,993; 5.4 | 29,995; 8.1 | 8 | 1,200,002 | 341,881 | 5.2 |
| | 3 | 29,997; 5.7 | 29,994; 5.2 | 29,997; 7.9 | 8 | 1,200,002 | 356,084 | 4.8 |
| `--engine mariadb` | 1 | 26,725; 2,351 | 23,177; 4,661 | 24,896; 3,527 | 2 | 1,013,566 | 138,465 | 35.4 |
| | 2 | 28,031; 1,449 | 27,289; 1,903 | 26,497; 2,392 | 2 | 1,131,528 | 158,477 | 33.5 |
| | 3 | 29,986; 278 | 29,860; 190 | 29,993; 303 | 2 | 1,200,012 | 159,576 | 33.7 |
| `--engine mariadb --skew zipf` | 1 | 6,072; 16,597 | 5,906; 16,704 | 5,604; 16,925 | 3 | 242,397 | 159,472 | 24.6 |
| | 2 | 6,251; 16,474 | 6,090; 16,581 | 5,586; 16,941 | 3 | 246,367 | 159,979 | 23.5 |
| | 3 | 5,791; 16,761 | 6,188; 16,515 | 5,711; 16,843 | 3 | 250,147 | 174,928 | 22.6 |

**The stand-in meets both aims:** p99 within 20 ms, and a replay of 90,000 a second.

**MariaDB meets the aim for the replay, and misses the one for p99.** It misses that with no backup running too: 30,000 a second is at or beyond its limit
in this setup, and five times its limit under Zipf's law. So its latencies are those of a queue, and do not say what a backup adds. That needs a run at a rate
that it holds, which has not been made. The host also took less CPU time away from the machine as the runs went on, which may be why the third is the best.
[Earlier runs](mariadb-tail.md) had a p99 of 9 to 21 ms at this rate. They used 1,000 connections, where this benchmark leaves `synod load` at its 256, and
`bench/run` also gives MariaDB `bench/peers/innodb.cnf`. Whether those differences explain the gap was not tested.

The replays are short: 3.5 to 3.9 s on the stand-in, 7.9 to 8.2 s on MariaDB and 2.0 to 2.2 s under Zipf's law. The rates leave out the 0.3 to 0.7 s of that which
start and stop the engine. On MariaDB a payment took about three times the CPU that it did on four cores. There were five times the accounts and eight times the
cores here; which of them matters was not looked into.

## Left out

Backups are always full, and are not encrypted. A restore that is killed starts over. It also writes each member's copy on one machine, so a
large one is best restored with one member and then grown.
