# Earlier measurements

The manual keeps one current figure for each thing. These are the pages of benchmarks, scale and fault runs as they stood at 0f3f3aec, with
every earlier run, its commit and its worse results. `bench/crowds`, `bench/compare`, `bench/fleet-cost` and the examples that other
entries name can be had from that commit too.

## At peak load, with things going wrong

`bench/peak` offers 30,000 double-entry Zipf payments a second, open loop, on 1,000 connections and a
million accounts, with default settings. Each scenario gets a new cluster and 20 s after 3 s of
warm-up, and every payment is read back. All members and the client share one machine and one disk.

Below are two passes on one 8-core virtual machine while its host was quiet, at ad34683 with b04a635
and 8860676 applied. Every row kept up the full rate, and none failed over unless the primary was hit.

| scenario | target | p99 ms | p99.9 ms | |
|---|---|--:|--:|---|
| three members | p99 10, p99.9 50 | 3.0, 2.5 | 5.7, 4.8 | a replica at most 6 ms behind |
| five members | the same | 5.0, 5.3 | 9.4, 9.2 | at most 7 ms behind |
| through the router | the same | 2.9, 3.4 | 7.9, 5.9 | at most 10 ms behind |
| a member dead | p99 20 | 2.1, 2.1 | 6.6, 4.3 | |
| a member frozen | p99 20 | 1.9, 2.1 | 4.3, 4.5 | |
| a member slow | p99 20 | 4.3, 3.6 | 8.0, 6.4 | it runs 5 ms in every 100 |
| a member catching up | p99 20 | 17.0, 15.4 | 42, 42 | 2 million behind, back in 6.7 and 6.5 s |
| a 10,000-row transaction and a full scan each second | p99 20 | 3.9, 3.3 | 7.8, 6.9 | 6.7 and 12.4 with 99,000 rows |
| the primary killed | normal in 5 s | 4.3, 3.0 | 75, 72 | gap 35 and 36 ms, normal within 1 s |
| the primary frozen | normal in 5 s | 693, 734 | 826, 860 | gap 769 and 804 ms, normal within 2 s |

- **Applying.** A store takes a backlog into its engine at 452,000 and 450,000 payments/s, 15 times
  the rate; the target is 3 times.
- **Overload.** Offered twice its best (74,600 and 72,500/s), the cluster kept 93% and 94% of it, in
  400 MiB on the primary and without a failover; the target is 80%. The excess waits in the client,
  whose connections have one payment in flight each.
- **Catching up** passes only as an average over the 20 s. In the first pass, the first three
  seconds after the member's return had a p99 of 45, 27 and 24 ms.

**On busy hosts the same build missed most of the latency targets.** These are all its other passes:

| p99 ms | three more such machines, at one time | 32 cores, at a load average of 45 to 180 |
|---|--:|--:|
| a bare fsync alongside (0.8 to 4.0 in the passes above) | 1.8 to 7.7 | 3.3 to 14 |
| three members | 129, 1,000, 286 | 32 |
| five members | 198, 1,724, 1,172 | 1,271 |
| through the router | 106, 476, 2,642 | 29 |
| a member dead | 15, 7.8, 457 | 76 |
| a member frozen | 13, 197, 1,440 | 13 |
| a member slow | 13, 250, 1,104 | 13 |
| a member catching up | 2,052, 2,351, 4,698 | 30 |
| large transactions and scans | 158, 2,175, 3,793 | 9.0 |
| normal again after a kill, a freeze | 1 s, 4 s on one; not within the run on two | not within the run |
| applying, times the rate | 15, 9.7, 5.0 | 5.9 |
| share of its best when overloaded | 82%, 90%, 78% | 96% |

Those three machines' best rates were 54,000, 36,000 and 29,000/s, so for two of them 30,000/s was
at or past the limit. No pass lost a payment or failed over by itself, and no failover left a gap above 804 ms.
[The journal](latency-at-peak.md) says where the tail comes from.

## Thirty minutes at peak

```sh
synod load --config admin.toml --rate 30000 --payment double-entry --connections 1000 --warmup 5s --duration 30m
```

One run, at eba19f5, with default settings. Three members had a virtual machine of 8 cores each, about 1 ms apart, and
the client ran beside the primary.

| | measured | target | |
|---|--:|--:|---|
| rate | 30,000/s; all 54,150,000 payments read back | 30,000/s | met |
| p99 (p50 3.4 ms) | **11.3 ms** | 10 ms | **missed** |
| p99.9 (the slowest took 95 ms) | 26 ms | 50 ms | met |
| replicas behind, sampled every 10 s | at most 177 payments, or 6 ms | 100 ms | met |
| memory: log node; replica's store | about 70 MB; 470 to 500 MB from the sixth minute on | flat | met |
| memory: primary's store | 700 to 740 MB, then up to 839 MB in the last minutes | flat | within its 1 GiB |
| the log on disk, while the rows grew to 9.5 GB | about 260 to 320 MB | level | met |

There was no failover and no error. The typical second's p99 stayed between 7.0 and 9.6 ms for 26 minutes, and was 11 to
15 ms in the last four, when the primary's memory rose too. Four later runs, with a remote
client and 2 ms on every hop, found [causes for the memory](separate-machines.md), and no drift in latency.

## An hour of memory

`bench/memory` offers 500 transfers a second, beside about 18 short connections a second to the router and all members. The stores have 32 MiB, so that their
caches fill early. These are the slopes of each process's anonymous memory over the hour after a warm-up, in KiB a second. Each is one run, on four cores of a busy machine.

| | router, binlog server | log nodes | stores | the stores' size |
|---|--:|--:|--:|--:|
| row store, after 30 minutes (57b1366) | 0.0 | 0.1 | -0.4 to 0.1 | 29 to 45 MiB |
| row store, after 20 minutes (with an early form of the check of before images) | 0.0 | 0.0 to 0.1 | 0.0 to 0.4 | 30 to 44 MiB |
| MariaDB, after 30 minutes (57b1366) | 0.0 | 0.0 to 0.1 | 1.6 to 2.6 | 128 to 152 MiB |
| MariaDB, after 20 minutes (with lasting threads for the comparison) | 0.0 | -0.1 | 0.7 to 2.0 | 110 to 134 MiB |

The row store is level once its caches are full. With the default `store.memory` that takes far longer, and looks like growth until then.
MariaDB is not shown to be: [the journal](memory.md) says what was found.

## The cost of the latest checks

`57b1366` and `26fbf39` ran in turn on 32 quiet cores, three times each, with three members and the client, a new cluster each time, and 60 s measured. Between them the row store
began to check before images, and MariaDB's answers and generated columns came to be checked. Every run passed the check of its payments. These are the three runs of each, in order:

| | `57b1366` | `26fbf39` |
|---|---|---|
| row store, Zipf payments at 120,000 a second: p50, ms | 3.8, 2.4, 2.7 | 4.8, 2.7, 2.8 |
| p99, ms | 170, 6.2, 7.2 | 122, 7.0, 7.7 |
| a replica's worst lag, ms | 14, 11, 11 | 44, 116, 101 |
| MariaDB, uniform transfers in a closed loop of 256: a second | 30,500, 36,446, 35,391 | 33,963, 32,971, 35,264 |
| p99, ms | 18.9, 15.4, 16.3 | 16.7, 17.3, 15.6 |
| the longest gap between answers, ms | 26, 36, 33 | 79, 40, 98 |

The first two runs waited longest for the host's cores, which may explain their p99. MariaDB's median is 4% lower, which three such runs can neither show nor rule out.
Its transfers here have no hot rows, so that is not its main number.

## The cost of the fixes since da5c29de

Three members and the client shared 32 quiet cores, and the two builds took turns, three times each. No run failed, and all are counted. The latest fixes came after the build in the first table, and are in the second.

- **Closed loop,** on each engine: `synod load --rate max --duration 15s --warmup 2s --connections 256 --payment double-entry --seed 1`.
- **On MariaDB** the `mariadb` client then sent 50 of `ALTER TABLE ... ADD ..., ALGORITHM=INSTANT` in a row. After that, for 8 s, 32 sessions each repeated `BEGIN`, a `SELECT` of one row by key
  and `COMMIT`, while 8 more each updated one of those 32 rows as fast as they could. Lone reads are the same without `BEGIN` and `COMMIT`.
- **Open loop,** on a new row store cluster for each rate: `synod load --rate RATE --duration 20s --warmup 3s --connections 1000 --payment double-entry --skew zipf`.
  Every run made its rate to within 0.1%. These are short runs at fixed rates, and not the search for the main number.

| median of three runs (range) | da5c29de | with [the fixes](bugs) | change |
|---|--:|--:|--:|
| row store, payments a second | 98,796 (92,942 to 104,635) | 101,538 (100,873 to 103,177) | +3% |
| row store, p99 at 90,000 a second, ms | 4.23 (4.20 to 4.52) | 4.05 (3.94 to 6.32) | -4% |
| row store, p99 at 120,000 a second, ms | 8.55 (5.91 to 9.36) | 17.74 (8.41 to 51.20) | **+107%** |
| MariaDB, payments a second | 4,470 (4,394 to 4,677) | 4,344 (4,205 to 4,512) | -3% |
| MariaDB, 50 schema changes, ms | 1,658 (1,595 to 1,763) | 1,735 (1,732 to 1,824) | +5% |
| MariaDB, reading transactions in 8 s | 123,999 (117,981 to 124,271) | 90,445 (87,845 to 90,924) | **-27%** |
| MariaDB, updates beside them in 8 s | 36,143 (36,053 to 36,834) | 23,499 (22,861 to 23,601) | **-35%** |
| MariaDB, lone reads in 8 s | 214,969 (206,890 to 215,582) | 70,387 (69,375 to 71,075) | **-67%** |
| MariaDB, updates beside them in 8 s | 37,307 (35,754 to 38,150) | 15,024 (14,683 to 15,171) | **-60%** |

**Short reads beside writes are slower on MariaDB, and so are those writes.** The ranges do not overlap. The likely cause is that every snapshot is now
taken between commits, but no fix was measured alone. An earlier build of the fixes made 55,951, 66,282 and 67,857 lone reads, against 219,446 and 210,052. One run of that comparison failed to start MariaDB.

**At 120,000 a second the row store missed a p99 of 10 ms in two runs of three,** and da5c29de in none. The run with 17.74 ms waited longest for the host's cores, but that with 51.20 ms hardly waited.
In a reviewer's three runs da5c29de itself had 10, 43 and 129 ms, so three runs neither show nor rule out a cost.

In the other rows the ranges overlap. An earlier comparison also had MariaDB's payments 8% lower and its schema changes 4% longer, so those small costs may be real. Backups were not measured.

**With the latest fixes,** at 2710618e, the closed loops, the lone reads and the open loop were measured again, on 32 cores and in turns. The `mariadb` clients connected straight to the primary,
and no schema changes came before the reads. Every check of the payments passed. One run fell short of its rate: offered 120,000 a second, the second with the fixes made 91,789, and never sent 476,730 payments.

| three runs, in order | da5c29de | with the latest fixes | change of the median |
|---|--:|--:|--:|
| row store, payments a second | 99,381; 101,930; 67,362 | 93,857; 102,077; 102,443 | +3% |
| row store, p99 at 90,000 a second, ms | 4.38; 4.98; 7.14 | 6.98; 11.88; 5.14 | **+40%** |
| row store, p99 at 120,000 a second, ms | 7.97; 6.89; 23.34 | 8.15; 5,005; 17.14 | **+115%** |
| MariaDB, payments a second | 4,236; 4,106; 3,880 | 4,182; 4,516; 4,247 | +3% |
| MariaDB, lone reads in 8 s | 249,086; 250,898; 185,318 | 70,596; 75,553; 75,228 | **-70%** |
| MariaDB, updates beside them in 8 s | 42,605; 46,324; 34,282 | 14,815; 15,971; 16,339 | **-63%** |

The host was not quiet throughout. The cores waited for it 99 s in all in the second run with the fixes, and 57 s in the third of da5c29de, which came next. In the other four they waited 2 to 6 s.
The ranges of the payments and of the p99 overlap, and those of the lone reads and their updates do not. But **the open loop may have become slower:** in the four quiet runs, both with the fixes
had a higher p99 at each rate than both of da5c29de, and one missed 10 ms at 120,000. So few runs do not settle that.

A build between those of the two tables had medians of 105,037 payments a second on the row store, 4,385 on MariaDB, 69,768 lone reads and 14,804 updates, against da5c29de's 102,124, 4,454, 250,698 and 43,300.
Schema changes and reading transactions were not measured again.

## Scale

Each section gives what was **measured**, and on what. Anything worked out beyond that stands apart, under
**Extrapolated**. The separate machines are virtual ones whose traffic runs through tunnels that use their own cores,
and whose processors differ by up to a factor of two. So compare figures within a table, not across tables.

## 1. One cluster on separate machines

Each member had a machine of 8 cores, and the client one of 4 or 8. Every hop was set to a round trip of 2 ms. A bare echo took
1.5 ms at the median and 3.5 ms at p99, and beside the load 1.9 and 5 to 6 ms. Settings are the defaults unless they are
named, payments are double-entry, and every one was read back. `bench/machines --help` says what to run where.

### Thirty minutes at 30,000 a second

```sh
bench/machines watch --config synod.toml     # on each member
synod load --config admin.toml --rate 30000 --payment double-entry --connections 1000 --warmup 5s --duration 30m --json
```

**Measured** on the row store, with Zipf keys. The three runs at c30d372 were side by side, on machines of their own.

| commit | p50 ms | p99 ms | p99.9 ms | longest gap, ms | primary's store, MB: minute 9 | minute 29 | replicas' stores: minute 9 | minute 29 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| c30d372 | 6.2 | **13.0** | 18 | 26 | 789 | 828 | 512-516 | 543-551 |
| c30d372 | 5.4 | 12.3 | 17 | 24 | 804 | 850 | 506-516 | 532-568 |
| c30d372 | 5.6 | **13.0** | 20 | 228 | 818 | 882 | 506-510 | 540-541 |
| e4c5851, before two fixes for memory | 5.7 | 14.4 | 32 | 196 | 871 | 990 | 570-602 | 648-657 |

**The rate is held, but the target of p99 ≤ 10 ms is missed in every run.** Latency has no trend that the runs share. The log stayed at 384 MB on disk and 85 MB in
memory while the rows grew to 10 GB. The stores stay within their 1 GiB, but **are not quite level**: they still gained 26 to 64 MB in twenty minutes. No run failed
over, and we do not know what made the gaps of 0.2 s. [The journal](separate-machines.md) says how much of the tail is the network's, and why memory rose faster before.

### MariaDB beside semi-sync and Galera

```sh
bench/machines table --load --config admin.toml     # for a peer: --address HOST:PORT --user bench ...
```

**Measured** at 567f50b, on three sets of machines, each of which ran every system. A cell is the range of the three, with the worst in bold. The highest rate
is that of a closed loop of 3 s, at the best of three counts of connections. The p99s are in ms, from open loops of 10 s, so these are short runs.
All have the same InnoDB settings. Only Synod uses TLS and syncs on a majority: semi-sync waits for one replica to
receive a commit, even of five, and Galera for all to receive it. The peers' replicas were not compared afterwards.

| members | | uniform: most a second | p99 at 3,000/s | at 10,000/s | Zipf: most a second | p99 at 500/s | at 1,000/s |
|--:|---|--:|--:|--:|--:|--:|--:|
| 3 | Synod | **9,900**-12,300 | 9.2-**15.3** | 283-**438** | **1,740**-2,060 | 5.6-**8.5** | 7.6-**13.2** |
| 3 | semi-sync | **6,300**-8,400 | 9.7-**11.2** | overloaded | **1,520**-1,660 | 5.8-**9.3** | 7.3-**14.5** |
| 3 | Galera | **7,000**-7,300 | 10.8-**13.0** | overloaded | **1,280**-1,620 | 8.6-**10.0** | 13.0-**18.3** |
| 5 | Synod | **8,700**-11,900 | 11.4-**21.1** | 61.3-**2,357** | **1,050**-1,540 | 8.0-**15.7** | 12.7-**323** |
| 5 | Synod at c30d372 | **9,400**-12,200 | 8.5-**17.2** | 40.3-**953** | **1,410**-2,090 | 7.7-**13.7** | 10.8-**16.1** |
| 5 | semi-sync | **6,100**-6,800 | 10.2-**13.6** | overloaded | **1,540**-1,690 | 5.6-**6.9** | 8.7-**11.1** |
| 5 | Galera | **5,300**-6,200 | 16.8-**973** | overloaded | **1,080**-1,330 | 11.8-**13.8** | 23.6-**87.9** |

**None of them comes near 30,000 a second.** On uniform keys Synod's worst run makes 1.4 to 1.6 times either peer's. On Zipf keys all three hold the hottest
row for a round trip, and are alike; with five members Synod's worst run is the lowest of all. The machines differ by more than the two commits of Synod do.

### The row store beside PostgreSQL

**Measured** earlier, at 2f59378, on three such machines. PostgreSQL had a synchronous quorum and no TLS. Both ran Zipf
`transfer.lua` in one round trip from a machine of its own (not the same one for both), for 8 s a run:

| | threads | commits/s | p99 ms |
|---|--:|--:|--:|
| PostgreSQL 15, at its best of 8, 16, 32 and 64 | 16 | 2,530-2,770 | 31-34 |
| Synod | 128 | 17,100-18,000 | 11.5-12.8 |
| Synod, one run | 256 | 28,400 | 14.7 |

### Failing over under load

```sh
bench/machines strike --config synod.toml --fault freeze --at T --trials 20 --every 12     # on each member
bench/machines judge --report report.json --at T --trials 20 --every 12 --normal-ms 20
```

**Measured** with three members, a lease of 1 s and 1,000 connections. The row store took 30,000 Zipf payments a second. MariaDB, with the InnoDB settings above, took 6,000 uniform ones,
which is about 60% of its best. *Normal* is two seconds in a row at the full rate and a p99 within 20 ms, since the p99 is 10 to 20 ms with no fault at all.
It is known only to the second.

| | commit | fault | gap, ms: median | worst | normal within 3 s | the others |
|---|---|---|--:|--:|--:|---|
| row store | c30d372 | crash | 132 | 227 | 18 of 20 | 3.9, 9.9 s |
| | c30d372 | freeze | 707 | 838 | 15 of 20 | 3.7 to 7.7 s |
| | 567f50b | cut-off | 712 | 758 | 18 of 20 | 6.1, 7.1 s |
| MariaDB | 567f50b | crash | 179 | 413 | 18 of 21 | 3.4 to 3.6 s |
| | 567f50b | freeze | 760 | 967 | 14 of 20 | 3.2 to 5.2 s, and two not before the next trial |
| | 567f50b | cut-off | 684 | 710 | 18 of 20 | 3.6 s |

**Every gap was within the lease. Latency was not always normal within 3 s.** Most of the late trials had a second or two just above 20 ms, or a
new primary on a slower machine. Each fault lasted 7 s. Three earlier sets were worse:

- At e4c5851 each fault lasted 4 s, so that the old primary's return fell into the recovery, and one member had a slow machine. The worst gaps were 134, 725 and 711 ms,
  but only 14, 1 and 0 trials of 20 were normal within 3 s, and 12 of the 60 were not before the next trial.
- MariaDB with a redo log of 2 GB takes 5 to 17 s to serve again after a crash. With a crash every 12 s, a trial could strike before the last victim was back. We stopped after seven,
  of which one made almost no commits for 3 s, though no single gap passed 530 ms. The crashes in the table are 24 s apart, seven on each of three clusters.
- In the next set of 20 we had left one member of three stopped by mistake. Each crash then lost the majority, and writes stopped for 7.5 to 7.6 s, until the victim's
  log node was back. Nothing was lost.

## 2. Data beyond memory

Each member's two processes ran in a cgroup, **whose limit includes the page cache** (`bench/machines start --limit-mb`), with `store.memory = 512MiB`. The
machines are those above. There were 40 million accounts of 200 random letters each.

```sh
synod load --config admin.toml --payment double-entry --keep-accounts kept --accounts 40000000 --account-bytes 200 --rate R --connections 1000
```

**Measured** on the row store: 9 GB in 1 GiB, with Zipf keys, once the compactions of loading had ended. Each member was the primary for one run, of 30 s (15 s for the closed loop).

| at c30d372 | | | |
|---|--:|--:|--:|
| most payments a second | 21,100 | 19,600 | **19,400** |
| p99 at 15,000/s, ms | 32 | 34 | **38** |
| p99 at 5,000/s, ms | 8.3 | **8.6** | 8.5 |

**The target of 30,000/s at p99 ≤ 10 ms is missed.** The limit is the CPU that each read from disk costs. At e4c5851 the most was 13,600 to 16,500 a second;
[the journal](separate-machines.md) has what changed, and what else was tried.

**Measured** on MariaDB: 11 GB in 1.25 GiB, in runs of 6 to 10 s over 32 connections (256 for uniform keys).

| at 567f50b, with each member as the primary | | | | a replica's lag, at most |
|---|--:|--:|--:|---|
| Zipf, p99 at 1,000/s, ms | **7.8** | 7.2 | 5.9 | 22 payments |
| Zipf, most payments a second | 2,290 | **2,260** | 2,680 | 153 payments |
| uniform, most payments a second | 4,230 | 4,280 | **3,130** | **12,000 payments, or 2.8 s, and rising** |
| **failover** after a crash, at 1,000/s: the gap, ms | 64 | 58 | **65** | |
| **restart** with a cold cache, until it serves, s | 5.9 | **7.8** | 6.0 | |
| **rebuild** of an empty store, until it serves, s (one run) | 95 | | | |

So replicas do not keep up with a primary at its limit on uniform keys, and a failover would have to wait for them. During the rebuild, commits paused for up to 0.4 s.
Of its 95 s, the peer took 25 to copy and prepare the files, sending them and starting took 48, and catching up took 22.

**Extrapolated** to 2 TB, which is 180 times as much:

| | | from |
|---|---|---|
| failover | under a second, if a replica keeps up | it reads no rows |
| restart | minutes at most | it follows the redo log and not the data: 6 to 8 s with 128 MB here, 5 to 17 s with 2 GB above, and `store.memory` makes it 8 GB at most |
| rebuild | 4.8 hours | 116 MB/s, catching up included. At a rate near the replicas' limit it would never catch up |
| disk | over 4 TB a member | the peer needs room for a whole copy |

**MariaDB takes more than `store.memory`, and the excess grew** by about 30 MB with each run of the load, to 550 MB. We did not find out why, or whether it stops. In a limit of
1 GiB, at 0f591c9, the kernel killed the primary twice. In one run of ten minutes at 7,000 transfers a second (2e534bd, an incremental build, `store.memory` of 128 MiB),
a replica's heap grew from 333 to 439 MiB and the primary's from 479 to 542, by 3 to 4 MiB in the last minute.

### The row store's restarts and rebuilds

These were **measured** earlier, at a3d09c7, once for each size, at 10,000 transfers a second. Each store had a cgroup of 512 MiB, and `store.memory = 256MiB`.

| the engine's files | 5.0 GB | 10.1 GB | 16.2 GB |
|---|--:|--:|--:|
| times the memory | 9 | 19 | 30 |
| **failover** onto a replica when the primary is killed: the gap | 68 ms | 117 ms | 96 ms |
| **restart** of both processes, with a cold cache, until it serves | 0.65 s | 0.42 s | 0.50 s |
| **rebuild** of an empty store, until it serves | 22 s | 38 s | 67 s |

Restart and failover do not grow with the data. A rebuild copies 230 to 270 MB/s. There was also one gap of 489 ms, without a failover, that we have
not explained. [The journal](beyond-memory.md) has more.

**Extrapolated** to 2 TB, which is 120 times the largest size measured:

| | | from |
|---|---|---|
| memory | 64 GB a store, half of it as `store.memory` | the 30 to 1 measured. Expect the rates above, or less: the engine will have two more levels to compact |
| restart, failover | under a second | neither reads the rows |
| rebuild | 2.3 hours | 245 MB/s |
| log written during a rebuild at 30,000/s | 106 to 274 GB | 433 bytes for a double-entry payment, 1,122 for the payment above |
| `log.retention_budget` | 512 GiB, the default | twice that, since the store then has to catch up |
| disk | about 4 TB a member | 2 TB, a tenth more for compaction, the log and as much left free, and up to 1 TB that a checkpoint in transit keeps from being freed |

## 3. Two hundred clusters on one machine

```sh
synod fleet up --dir F --members 3,4,5     # 799 members: 1,598 processes, and 200 routers
bench/fleet-cost F
synod fleet status --dir F
synod fleet down --dir F
```

**Measured** at 52137a2, with TLS and a lease of 1 s, on a virtual machine of 8 cores that ran nothing else.

| idle, over 20 s | % of a core: mean | dearest | resident MB: largest | of that its own | threads |
|---|--:|--:|--:|--:|--:|
| log node | 0.35 | 0.69 | 23 | 3.8 | 8 |
| store | 0.15 | 0.30 | 26 | 4.9 | 14 |
| **member** (target: 1% and 64 MB) | **0.50** | **0.95** | **49** | 8.7 | 22 |
| router | 0.03 | 0.06 | 22 | 3.2 | 7 |

The dearest members are the primaries of five, and they have little to spare: two other runs gave 0.80% and 0.85%.
Most of the resident memory is the binary, which all processes share. No cluster failed over.

| command | takes |
|---|--:|
| `fleet up`, from nothing until all take writes | 26 s |
| `fleet status`, all healthy (5 runs; target 2 s) | 0.5 to 0.7 s |
| `fleet status`, members of 3 clusters frozen or dead, and shown first (3 runs) | 1.6 s |
| `fleet down` | 1.9 s |

`fleet status` takes a leader's word for the log nodes, asks each store and the router, and asks every process only where something is wrong.
The times above are from when it asked only the primary's store. If most
of the 200 were unwell at once on a machine this small, it would run out of time and show live members as down.
[The journal](idle-cost.md) has the way here.

## 4. Two hundred clusters on thirty machines

`synod fleet init` placed 100 clusters of 3 and 100 of 5 on 30 machines of 4 cores, 26 or 27 members each, in three
zones with 2 ms round trips between them. TLS was on and the lease was 1 s. Two more machines ran the routers and
`bench/fleet`: 10 clusters paid 2,000 times a second and 190 paid 50 times, open loop, and each read all its payments
back afterwards. **Measured** at 993b2fe; every cluster's figures are in
fleet-zones.csv.

### Losing a machine, then its zone

The machines were cut off in silence, so that nothing but the lease could tell. In the second pair of runs they then
also lost power. The gap is the longest time without an acknowledgement that a cluster's clients saw.

| lost | clusters that lost their primary | their gap: median | worst | other clusters | that failed over | their worst gap |
|---|--:|--:|--:|--:|--:|--:|
| a machine of zone a | 6 | 912 ms | 968 ms | 194 | 0 | 108 ms |
| then all of zone a | 61 | 857 ms | 951 ms | 139 | 0 | 133 ms |
| a machine of zone b | 10 | 859 ms | 928 ms | 190 | 0 | 146 ms |
| then all of zone b | 70 | 856 ms | 924 ms | 130 | 0 | 187 ms |

All 147 failovers were within the lease, all 2,713,429 payments were found, and the rate held at 29,200 a second or
more. When the machines came back, all 200 clusters became healthy again with no step but starting them.

Two runs were worse:

- **With no fault injected, 3 clusters failed over**, with gaps of 536, 947 and 1,001 ms. All had their primary on the
  same machine, which heard no majority for half a second, at the same moment. Why it did not was not found. Nothing
  was lost.
- **On machines of 2 cores the lease was missed.** The same load was too much for them: with no fault they took 16,600
  of the 29,500 payments a second, and a machine that we looked at had a load average of 53. Losing a machine then
  cost up to 1,022 ms, and a zone up to 1,471 ms (median 1,010 ms). No other cluster failed over and nothing was
  lost. The end of the lease is for work, and needs a processor to do it on. (It was the last
  quarter in all of these runs, and has since been made 35%.)

### Throughput and machines

Every cluster paid as fast as it could over 32 connections, driven from the members' own machines. One run of 15 s
each; the three smaller fleets ran at the same time, on different machines.

| machines | clusters | payments/s | for each machine | against 6 machines |
|--:|--:|--:|--:|--:|
| 6 | 40 | 37,459 | 6,243 | 100% |
| 9 | 60 | 51,428 | 5,714 | 92% |
| 15 | 100 | 81,961 | 5,464 | 88% |
| 30 | 200 | 156,310 | 5,210 | 83% |

Five times the machines give 4.2 times the payments. The clusters share nothing, and we did not find what takes the
rest; unequal processors and more tunnels to each machine are the suspects. Each payment is also dearer here
than in one busy cluster, since many small batches cost more than a few large ones.

**Extrapolated.** 200 clusters that *all* run at 30,000 payments a second were not tried. Nothing joins one cluster
to another, so that is section 1 two hundred times over, each member with a machine of its own.

## Fault runs on MariaDB

These ran on a shared machine at a load average of 40 to 100, with 3 members and with 5. No commit was lost, and no rows differed.

| run | commit | result |
|---|---|---|
| 24 seeds of 20 episodes: 300-310 and 481-488 privileged, and 340-344 | f998d69 | 796 faults, 31 of them power cuts. **Seeds 308 and 343 failed**, each on a truncated `.frm`, which ad44a7d finds |
| seeds 343 and 346-348 | ad44a7d | 75 faults. **343 and 346 failed**, each on a damaged `mysql/wsrep_*.ibd`, which [a start now finds](mariadb-faults.md#damage-that-passes-recovery-and-stops-the-start) |
| seeds 343 and 346, at a load average near 20 | 9d3c65e with that fix | 67 faults; held. 346 damaged the same file again, and 343 a `.frm` instead |
| the stories, and the controls of stories and races | f998d69 | as due |
| `stale-primary`, 5 members, at 300 payments a second | f998d69 | of 60,000, 58,788 and 58,143 got 1290; the rest got no answer; none is in the log |
| `failover --trials 1`, at 300 a second | f998d69 | gaps of 164 ms for a crash, 819 ms for a freeze, 758 ms for a cut-off |
| the races, `full-disks`, `wrong-clock`, `unseen-rollback`, and the first half of `returning-primary` (6,000 unagreed) | builds from before 9eb3d23 landed | held |

`shrink` failed until [schema changes were spaced out for a member that lags](mariadb-gaps.md). It then held once with 3 members and once with 5. Its
first removal took 98 s and 102 s of the 120 that it may, most of that for two starts of the server at 200 ms an fsync. It now takes longer, and [has failed again](scenario-runs.md).

On three separate machines at 22ce4c2, ten power cuts took all three members and ten took one, under 1,000 payments a second from `synod load`.
All 300,000 payments were there, and `synod verify` agreed. At 54a691c, eight cuts took all three and nine took one, with
`synod-faults record` beside 500 payments a second. Every promise held over 107,275 recorded commits, 97,833 reads and 23,676 lookups.
No cut was aimed at a schema change, and only the first run trimmed its log.

Not run: `steady`, and any scenario at the full rate. The second half of `returning-primary` was
stopped after some 390 kills.

## Fault runs on the row store

Each cluster ran on one machine: a 32-core one that was shared with other work, or a virtual one with 8 cores.

### Commits that cannot build the harness

From f29b1ba to just before f1cedd0, the harness names files that had not been committed. Runs that are marked † used a
working copy that had them, so the commit alone does not repeat them. With the files as f1cedd0 has them, 3278434 compiles,
though nothing shows that they were the same at the time of the run:

```sh
git checkout f1cedd0 -- crates/faults/src/check/inserts.rs crates/faults/src/workload/bystander.rs
```

### Earlier seeds

The first 116 seeds found three bugs: in `Outcomes` (fixed by 1454869), `NoCrash` (cdc7b48) and `Errors` (43e3d1b).
[The journal](fault-harness.md) tells of them, and of the harness's own mistakes. From those fixes to f1cedd0,
315 seeds injected 13,405 faults with no promise broken. 291 of them ran on commits that cannot build the harness†.
Yet 5b3795b could still lose commits in ways that no seed drew,
which is why 21 to 23 and 33 to 36 were added.


### Failover

The longest gap in acknowledged writes, through the router, with a lease of 1 s. Members, router and a load of 1,000
connections shared one 8-core virtual machine. The log grew at the full rate for two seconds before each fault.

| commit | members, rate | trials of each | worst crash | worst freeze | worst cut-off |
|---|---|---|---|---|---|
| 3278434† | 3, 30,000/s | 20 | 265 ms | 845 ms | 837 ms |
| 3278434† | 5, 15,000/s | 15 | 154 ms | 788 ms | 856 ms |
| f161419†, before the fix in 689eafb | 3, 30,000/s | 20, but 12 of cut-off | 241 ms | **1,038 ms** | **1,288 ms** |

In that earlier run 6 trials of 52 missed the promise: all 4 with a primary that could send but not hear, and 2 in which
the reconnecting clients took some 300 ms. It ended early because the machine could no longer reach the rate.
Five members were measured at half the rate, because they too had to share the eight cores.

`steady` ran for 20 minutes at 30,000/s on such a machine, with 1% of packets lost between members and 283 stalls of
300 ms. There was no failover (3278434†), nor in an earlier run (f29b1ba†).

### Power cuts on separate machines

Killing a process does not test fsync, because the page cache survives it. So three members ran on three virtual machines
whose unsynced writes are dropped when their power is cut, with `synod-faults record` and 5,000 payments a second from
`synod load` on a fourth. A cut came about every 8 s, and the machines were started again a second later.

| commit | cuts to the primary | to a majority | to all three | acknowledged commits | verdict |
|---|--:|--:|--:|--:|---|
| c65dd1f | 14 | 15 | 13 | 2,000,000 payments, and 60,642 recorded | none lost; every promise held |
| a32bc37, with the first format of log files | 14 | 15 | 13 | 1,371,066, and 92,782 | the same |

At c65dd1f the logs show that each of the 42 cuts took the member that held the lease, and that no member took a torn write
for damage or lost its vote. These machines never tear a 4 KiB block; the simulator's disk does.

At 2d65916, with the survey after a reboot and a log that was trimmed all the time, 19 cuts took one member and 16 took all three,
about 6 s apart. Before some of the restarts the receipts were deleted, as a reboot would. None of 1,075,000 payments and 209,443
recorded commits was lost, and every promise held. After a cut to all three, a primary took writes about half a second after
they started. The load generator once saw no answer for 6.1 s; we suspect its own connections to a dead machine, and did not confirm that.

## The last check

A third reviewer who had not read the implementation listed the promises afresh, added 21 to 23, 33 to 36 and
`unseen-rollback`, and ran the harness on new seeds. The machine had 32 cores and was shared, at a load average of 40 to 120.
On **235e6ad**, with 3 members and with 5, **every promise that was checked held, and no run failed or was cut short.**

| command | faults | what was recorded |
|---|--:|---|
| `synod-faults soak --episodes 20 --seeds 22000-22019` | 668 | 875,925 commits, 2,152 lost answers, 523,272 reads |
| the same with `--privileged --seeds 22020-22035` | 516 | 622,062 commits, 1,793 lost answers, 392,458 reads. 22 power cuts, 9 rollbacks |
| `synod-faults scenario shrink`, `unseen-rollback`, `full-disks`, `wrong-clock` | 23 | 195,061 commits |
| the races, then in Python: one round each of seeds 22101 and 22102 | 60 | 70,026 answers held against the rows, 1,657 holds refunded |
| the stories, then in Python: seeds 22103 and 22104 | 56 | 255,415 payments read back |

All held too in 33 seeds shortly before (1,109 faults, at 7c5165d and 33ca506), and in seeds 22040-22047 after later changes
to the core (`--episodes 14`, 180 faults, at 16c55d8). The scenarios at full size ran on
33ca506. **Three of four runs could not reach 30,000 payments a second on the busy machine,** and gave up during a warm-up: both
with 5 members, and the second half of `returning-primary` with 3. They were then run with `--rate 10000`.

| scenario | members, rate | result |
|---|---|---|
| `stale-primary`, store or whole member frozen | 3 at 30,000/s; 5 at 10,000/s | 60,000 of 60,000 got 1290, each time |
| `returning-primary`, also killed at each of 37 disk operations | 3 and 5 at 10,000/s | 7,010 to 7,018 discarded, and none of them ever seen |
| `failover --trials 4` | 3 at 10,000/s | the worst gap: 195 ms for a crash, 823 ms for a freeze, 905 ms for a cut-off |

### What stays unchecked

- **Not run again:** `steady`, and failovers at the full rate or with five members. Their
  results above are from older commits.
- **Left to other tests and benchmarks, written with the code in view:** the previous-ID rule and resent or reordered
  batches at the log's interface (SQL shows only their effect, 6); the libraries for other engines; the recipes for lost
  answers; the pause of a switchover; rates, latencies and bounds; throttling before a disk is full; users, revoked members,
  floods and the memory budget; the copies that `synod status` counts; what `force` says of lost and doubtful commits; a
  member's number used again; SQL beyond the workload's.
- **Combinations.** The scenarios and races play one fault at a time. No seed overlaps them with others, and none shrinks
  below three members.
- **The full sizes.** The laggard here is 150,000 transactions behind; tens of GB are left to `bench/catch-up`. The 60,000
  of `stale-primary` wait in the frozen store's sockets, so it is the store that refuses them, not the log's append check.
- **By no fault run here:** a clock set before its true date; certificates that expire; the router's twentieth of a lease;
  outcomes kept for a whole day; faults during an upgrade, which itself is tested; 2 TB.

On the older build 5b3795b, `unseen-rollback`, 21 to 23, 33 and 34 all fail. It has neither `KILL` nor `synod cert`, so 35 and
36 were seen to fail only with the faults left out. Of the 26 checks behind 24 to 32, eleven have never been seen to fail.

## Backups

`bench/backup` measures the commits beside a backup, and the speed of a replay. These are the ranges of three runs at 35c54cd on 32 quiet cores,
with the data on disk, default settings, and 30,000 payments a second offered for 20 s a step.

| `bench/backup` | `--engine rowstore` | `--engine mariadb` | `--engine mariadb --skew zipf` |
|---|--:|--:|--:|
| payments a second, over all steps | 29,993 to 29,997 | 23,177 to 29,993 | 5,586 to 6,251 |
| p99 alone | 5.5 to 6.2 ms | 0.28 to 2.4 s | 16 to 17 s |
| p99 with the archiver | 5.2 to 5.6 ms | 0.19 to 4.7 s | 17 s |
| p99 with the archiver and backups | 6.7 to 8.1 ms | 0.30 to 3.5 s | 17 s |
| payments replayed a second | 342,000 to 377,000 | 138,000 to 160,000 | 159,000 to 175,000 |

Both engines replay faster than the aim of 90,000 a second. Only the stand-in keeps p99 within the aim of 20 ms. With this load's 256 connections MariaDB is overloaded even without
a backup, so these runs do not show what one costs it. [The journal](backups.md#on-32-quiet-cores) has every run, and why the design is as it is.

