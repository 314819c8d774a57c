# Separate machines: the tail, and why memory drifted

The aim was 30,000 double-entry Zipf payments a second for 30 minutes at p99 ≤ 10 ms, from a remote client, with level memory.
**The rate holds and the latency does not.** The results are in [measurements.md](measurements.md). Everything here ran on virtual
machines of 8 cores whose traffic goes through tunnels in user space, and whose speeds differ by up to a factor of two.

## The tail is mostly the network's

A payment crosses two hops and waits for one sync. We timed a bare TCP echo beside the load, at e4c5851:

| ms | p50 | p99 |
|---|--:|--:|
| an echo between idle machines | 1.5 | 3.2, 3.5 |
| from the client to the primary, beside 30,000 payments a second | 1.9 | 5.3 |
| from the primary to a follower, at the same time | 1.8 | 6.3 |
| the payments themselves | 5.9 | 12.2 |

Each hop's tail takes more than half of the 10 ms. The primary's tunnel is one thread, which was 60 to 70% busy. Of a payment's
median, 2.8 ms was the commit, with 0.4 ms of that in the sync, and about 1 ms was left for executing it.

The log's threads waited for a core about half as long as they ran, so we expected priorities to help. Nothing did. The first four rows
took turns within one run, and give the median second. The others are one run each.

| | p50 ms | p99 ms |
|---|--:|--:|
| unchanged | 5.7 | 10.9 |
| SQL threads at nice 10 | 6.0 | 12.0 |
| SQL threads confined to four cores | 6.3 | 14.0 |
| SQL threads at `SCHED_IDLE` | 6.5 | 12.9 |
| unchanged, a whole run | 5.9 | 12.2 |
| four SQL threads | 5.4 | 12.4 |
| and 400 connections | 6.0 | 13.8 |
| CUBIC in place of BBR | 6.9 | 16.4 |

## Latency did not drift

An earlier run of 30 minutes got slower in its last four, while the primary's memory rose by 100 MB. We ran it again at e4c5851, and sampled
memory and every thread's CPU. The median second's p99 wandered between 9.3 and 14.5 ms, and was *lowest* in minutes 24 to 28, when memory
was highest. Compaction took 0.3 to 0.6 cores throughout. At times one follower's host stole 1.8 of its cores. So we take the earlier
slowdown for a coincidence, though that run has no samples to prove it.

## Memory did, for two reasons

The primary went from 850 MB in the fifth minute to 990 in the last, and a replica from 570 to 650. My guess was fragmentation. A heap
profile of a faster run showed two other things.

**The row table doubled long after it was full.** Evictions leave tombstones in its hash tables. A table that has run out of room
doubles, unless it is half empty, and how soon that happens depends on how many rows pass through. With a budget of 24 MB, the tables alone went
from 28 to 55 MB. With the default budget they gain 110 MB in such a step, which is about the late rise in both long runs, though neither was profiled. They are now rebuilt
at the size that they need, and a slot is charged for the spare room that it really has (c30d372). The price is a fifth fewer small rows in the same budget.

**The block cache held about a million entries of 80 bytes.** To give [a long row a block of its own](large-transactions.md), we had set
`block_size_deviation` to 99. RocksDB also uses that to size the partitions of its filters, so each covered 50 keys. Their bookkeeping took
more than twice what they did. Their index is pinned, and grew with the data: 0.28 bytes a row for each open file.

| option | verdict |
|---|---|
| The default deviation | The best filters, but a short row would again share a block with a long one |
| `block_align`, which also cuts before a long row | It rules out compression |
| **Partitions sixteen times as large** (6fe1f71) | Filters of 500 keys. The index's partitions grow too, to 64 KiB |

On data beyond memory, the default deviation made 21,400 to 29,300 payments a second and the larger partitions 16,300 to 21,000. But those were different
machines. Measured against the CPU of the thread that writes the rows, which does the same work in both, the difference is about an eighth. We kept the guard for long rows.

With both fixes, three runs gained 39 to 64 MB on the primary between minutes 9 and 29, where the run before gained 119, and they ended 110 to 160 MB lower. **Some growth remains**,
on replicas too, and we have not profiled it. The pinned indexes still grow with the files, and the allocator may yet be the rest.

## Data beyond memory: too many threads

With 9 GB of accounts in 1 GiB, the primary made 14,000 payments a second, although its disk could serve 56,000 reads a second and was asked for 18,000.
Each read that missed the cache woke a thread of its own. There were 450 of them, and on average 20 were waiting for a core.
Closed loop, on one machine and the same data, at e4c5851 with a switch for each:

| | payments a second |
|---|--:|
| unchanged | 13,600, 14,300, 14,600 |
| every miss goes to another thread, without trying the block cache | 6,100 |
| 32 threads read | 14,500 |
| **16 threads read** (c58c1c1) | 18,300 |
| 12 threads read | 21,400, 18,700, 20,200 |
| 16 threads, direct reads, and a larger row table | 18,300 |
| SQL threads read in place unless reads take 0.4 ms | 14,400, 16,900 |
| 16 SQL threads, which always read in place | 22,600 |

The last row is the fastest, but a slow disk would then stop every session. Twelve threads would allow only 12,000 reads a second on a disk that takes a
millisecond, so we took sixteen. We did not measure such a disk, and more threads may have served it better.

A payment still misses 1.2 times, and a miss costs about 100 µs of CPU, of which the read itself is 30. At 30,000 a second that is more than 8 cores have left. The
next steps would be to read a transaction's rows in one hop, and to keep what was read ahead, which is now thrown away whenever the engine has been written since.

**Not mended.** Every flush writes the tip under the lowest key, so each new file overlaps all the others. Loading accounts in key order therefore
wrote them four times over and left 28 files in level 0, and until those were compacted the rate was 10,000 a second. Loading 17 GB took up to 24 GB
of disk. A column family for the tip would avoid all that.

## Recovering from a failover

In the first trials a fault lasted 4 s. The old primary's return then raised one second's p99, mostly to 25 to 45 ms, and one member had a slow machine, so only 15 of 60 trials
counted as normal within 3 s. The faults now last 7 s, so that the two events can be told apart, and the page gives both sets.
What remains is the queue: a gap of 0.7 s leaves 21,000 payments waiting, and the new primary works them off only with what it has to spare.

## Questions that one machine left open

1. Does a real power cut lose an acknowledged commit with early commit, or on PostgreSQL? On one machine a power cut is only imitated, and both designs rest on what reaches the disk.
2. At the highest rate that a primary admits, does a crash, a freeze or a cut-off stop writes for at most a lease period? On one machine the successor inherits the cores of the member that failed.
3. Does the row store hold 30,000 payments a second for 30 minutes on data eight times its memory? On one machine three members share a disk and a page cache.

Each takes three members of 8 cores and a client, with 2 ms on every hop.
They ran at 9b856ab7, on AMD EPYCs of family 26, with the benchmarks' settings and double-entry Zipf payments. PostgreSQL had `max_wal_size = 2GB`. Every payment was read back.

### Power cuts lost nothing

Beside 3,000 payments a second and `synod-faults record`, 11 cuts took all three members, and 7 (MariaDB) or 9 (PostgreSQL) took one, in four minutes. The receipts were deleted each time, as a reboot would.

| | payments | recorded commits | lost | rebuilds | a member served again after, s |
|---|--:|--:|--:|--:|--:|
| MariaDB | 810,000 | 162,273 | 0 | 0 | 1.2 to 4.0 |
| PostgreSQL | 810,000 | 92,011 | 0 | 0 | 2.2, rising to 12.9 |

`synod verify` agreed, and every promise held but one. On PostgreSQL, status said `healthy` once within 21 s in which the recorder had nothing acknowledged.
The payments' longest gap was 11 s, so the cluster did take writes in between. We think that the recorder's clients missed a moment between a start and the next cut, and did not confirm that.

A first try lost every member's `synod.toml`, which had been copied a minute before the cut and never synced. The manual's steps now include a `sync`.

### Failures at the top rate

The client ran a closed loop, so the primary was always full. Each fault lasted 7 s. The row store had 20 trials of each, 15 s apart, on data beyond its memory. The others had 7, 30 s apart, with 4 GB of cache.

| Longest gap in writes, ms | median second's payments | crash | freeze | cut-off | back at four fifths of that rate after, s |
|---|--:|--:|--:|--:|--:|
| Row store | 22,100 | 126 to 363 | 694 to 860 | 650 to 899, and **1,019** | 1 to 11 |
| MariaDB | 9,000 | 89 to 216 | 655 to 764 | 617 to 707 | 2 to 5 |
| PostgreSQL | 8,000 | 284 to 566 | 762 to 991 | 730, 774, 786, **1,943, 2,028, 6,576, 10,359** | 2 to 23 |

A crashed MariaDB served again 12 to 21 s after its start.

**PostgreSQL's last trials found no successor.** A deposed primary replays all WAL since its last checkpoint. A promoted server begins a checkpoint that is spread over minutes, and was always deposed before that ended.
So after ten minutes a restart still began at the cluster's first record, and took over a minute. By then two members were replaying at once.

### The row store missed 30,000

With 9 GB of accounts in 1 GiB, page cache included, it saturated at 22,900 and 21,200 in two runs, so the 30 minutes were not tried. The primary had about one idle core:
its SQL threads took 3.2, compaction 0.6, the tunnel 0.5 and the host 0.6. That is little more than before [cold reads](cold-reads.md) were reworked, though these are other machines.

| At 15,000 a second for 100 s, ms | p50 | p99 |
|---|--:|--:|
| A bare echo from the client to the primary | 2.0 | 6.5 |
| From the primary to a follower | 1.5 | 6.1 |
| A bare sync of 4 KiB on the primary | 0.4 | 2.0 |
| A payment | 7.0 | 46 |

So 3 ms of the median are left for executing, reading from disk and waiting for a batch. The rest of the tail was not traced.

## Questions after the last changes

1. With [the checkpoint that never ended](bugs/postgres-checkpoint-never-ends.md) mended, does a failure at the top rate stop writes for at most a lease period in 20 trials of 20, on PostgreSQL and on MariaDB?
2. Do real power cuts still lose nothing, now that MariaDB's transactions can run on shared threads, and PostgreSQL no longer fills new WAL segments with zeros?

Each engine again takes three members of 8 cores and a client, with 2 ms on every hop.
They ran at 85e27797, on AMD EPYCs of family 26, with the same settings as above. Every payment was read back.
A first set of machines stood idle for half an hour through an interruption of ours, and measured nothing.

### Failures at the top rate

A closed loop on 256 connections met 7 trials of each fault, 30 s apart. That makes 21 for each engine, and not 20 of each fault.

| Longest gap in writes, ms | median second's payments | crash | freeze | cut-off | back at four fifths of that rate after, s |
|---|--:|--:|--:|--:|--:|
| MariaDB | 9,500 | 106 to 278 | 611 to 719 | 641 to 737 | 2 to 6 |
| PostgreSQL | 9,300 | 180 to 286, and 733 | 742 to 932 | 724 to 866 | 2 to 6, and 13, 32, 32 |

All 42 were within the lease period of 1 s, so the mended checkpoint did its job. A crashed MariaDB served again 11 to 33 s after its start, and a crashed PostgreSQL 6 to 26 s.

**The rate was not always back within 5 s.** The three long recoveries on PostgreSQL followed crashes, and two lasted until the next fault moved the lease. We did not trace them.
That build's `synod load` could leave some of its threads waiting on the old primary, which cc088835 mends. A slower machine would look the same.

Before the faults, each engine had two open loops of 15 s on 1,000 connections. Neither held a p99 of 10 ms. Members of 8 cores use no runners.

| p50, p99 in ms | 3,000 a second | 6,000 a second |
|---|--:|--:|
| MariaDB | 7.3, 23 | 6.2, 18 |
| PostgreSQL | 7.4, 20 | 26, 610 |

### Power cuts

This time the payments ran in a closed loop, beside `synod-faults record`, and MariaDB had `runners = 3`. Ten cuts in four minutes each took all three members. The receipts were deleted each time.

| | payments | recorded commits | lost | rebuilds | a member served again after, s |
|---|--:|--:|--:|--:|--:|
| MariaDB | 1,965,683 | 95,171 | 0 | 0 | 2.1 to 5.8 |
| PostgreSQL | 1,301,574 | 34,971 | 0 | 0 | 7.3 to 19.5 |

Every promise held, and `synod verify` agreed. MariaDB's last primary had run 212,198 transactions on runners. Three or four cuts met each PostgreSQL member while it was still recovering from the one before.
Its client was left unsure of 50 more payments, of which 33 had committed.

## Questions about standbys, and about servers beyond their memory

1. At the top rate, how far does a standby at 80 ms lag, what does it add to the primary's p99, and how long does its promotion take? On one machine it takes its cores from the primary.
2. On MariaDB and PostgreSQL with eight times as much data as memory, is a replica ever a second behind, and how fast is a member rebuilt? On one machine all members share a disk and a page cache.

That takes three members and a standby of 8 cores each, and a client.
They ran at e839d39a, on AMD EPYCs of family 26, with double-entry Zipf payments unless it says otherwise. Every payment was read back. Each figure is one run.

### A standby at 80 ms

A closed loop on 256 connections ran for 45 s, and `synod status` gave the lag about once a second. Then an open loop on 1,000 connections ran while the standby was stopped and started three times.
Each p99 is the median of twenty seconds' p99s. Last, all three voters were killed under the closed loop, and the time runs from `synod member force` to the first commit on the standby.

| | top rate | the standby's lag, median and worst, ms | offered | p99 with the standby, ms | without | promotion, s |
|---|--:|--:|--:|--:|--:|--:|
| Row store | 31,900 | 90, 124 | 15,000 | 10.7, 11.2, 12.8 | 11.7, 9.3, 12.5 | 5.2 |
| MariaDB | 9,500 | 92, 107 | 5,000 | 13.1, 13.2, 10.5 | 11.2, 10.5, 7.5 | 5.3 |
| PostgreSQL | 8,800 | 96, 231 | 3,500 | 16.8, 14.3, 21.3 | 9.3, 8.6, 14.0 | 5.7 |

The lag and the promotion are well within the aims of 1 s and 60 s. **The aim that a standby adds under a tenth to the p99 was missed on MariaDB and PostgreSQL,** and the row store's pairs disagree.
Much of that is probably the tunnel, which carries and delays a machine's packets on its own cores. Beside PostgreSQL, a bare echo from the client to the primary's machine also slowed while the standby ran:
its median was 3.0, 2.5 and 2.9 ms against 1.7, 1.8 and 2.4, and a payment crosses that tunnel four times. A real network was not available to show what remains.

### Servers beyond their memory

Each member had 1 GiB, page cache included, and about 10 GB of rows. The closed loops lasted 40 s, on 128 connections for MariaDB and 64 for PostgreSQL. No peer was measured on this data.

| | Zipf payments a second | replicas' worst lag, ms | uniform | replicas' worst lag, ms |
|---|--:|--:|--:|--:|
| MariaDB | 5,170 | 113, 66 | 4,420 | 99, **3,098** |
| PostgreSQL | 2,930 | 151, 50 | 2,040 | 274, 61 |

**On uniform keys one MariaDB replica missed the aim of a second,** with a median lag of 1.8 s, and pacing slowed the primary in 9 samples of 41. The other kept up. We did not find out whether its machine was slower.

| An empty member's rebuild, from its start to serving | GB | seconds | MB/s | 2 TB would take, hours |
|---|--:|--:|--:|--:|
| MariaDB, beside 4,000 payments a second for its first 30 s | 10.3 | 57 | 183 | 3.0 |
| MariaDB, idle | 10.6 | 83 | 127 | 4.4 |
| PostgreSQL, beside 2,300 payments a second for its first 81 s | 11.8 | 133 | 88 | 6.3 |

A bare TCP stream between two members made 221 MB/s, and a bare writer 1,800. So **only the first reached four fifths of the link.** We did not trace the others. PostgreSQL's time includes the replay of what was written meanwhile.
The aim of a p99 within 20 ms beside a rebuild was missed too, but these loads missed it without one: on PostgreSQL most seconds had 26 to 71 ms before it began, and ten seconds then had 107 to 959 ms.
