# The published figures, and which aims they meet

**Problem.** The published searches were from builds without [runners](mariadb-runners.md) and the work on [PostgreSQL's tail](postgres-tail.md), and no other shape of payment had a figure.

**Decision.** The plan was three alternating searches of every system. A search takes about three minutes, and there were forty. So each server engine got three, Galera and the last release one each,
and all else a single closed loop of 5 s (sysbench: 10 s). **The comparison with the last release therefore lacks its three alternating runs,** except for the costs below.

[runs.txt](../bench/results/runs.txt) has every complete run. Those of 78e1eda8 are from one sitting on 32 virtual cores. PostgreSQL's later fix, e8b21094, is unmeasured.

## The searches

They are in the order in which they ran. *Stolen* is the processor time that the host took during the whole search.

| | Held for 60 s | p99, ms | Rates that failed first (at which second) | Stolen, s |
|---|--:|--:|---|--:|
| MariaDB | 17,000 | 7.6 | | 36 |
| Galera | 2,540 | 6.7 | 2,940 (33), 2,800 (59) | 1 |
| PostgreSQL | 9,040 | 6.2 | 9,490 (16) | 14 |
| MariaDB, 0f3f3aec | 3,410 | 8.5 | | 1 |
| MariaDB | 17,900 | 6.2 | 20,700 (10), 19,700 (27) | 7 |
| PostgreSQL | 9,040 | 6.1 | | 16 |
| MariaDB | 3,760 | 9.8 | | **542** |
| PostgreSQL | 1,720 | 6.2 | from 2,800 down to 2,090, each within 6 s | **1,060** |
| Stock PostgreSQL | cut off for lack of time | | | |

On the busy host MariaDB's closed loop fell to a sixth, and PostgreSQL's only to three fifths, though more was stolen from it.
Polling runners may suffer more when the host takes their cores. That is a guess: no peer and no build without runners ran in that spell.
We did not record whether a [comparison of members](comparison-and-the-tail.md), which doubles MariaDB's p99 near its peak, fell within any of these minutes.

### The row store against the baseline, and two more peers

This sitting was at e839d39a. The [baseline](baseline.md) is a32bc37, under today's `synod load`.

| | Held for 60 s | p99, ms | Rates that failed first (at which second) | Stolen, s |
|---|--:|--:|---|--:|
| row store | 4,790 | 2.6 | its probes failed down to 5,030 while the host was busy | **384** |
| a32bc37 | 16,200 | 5.0 | 45,200 (17), and five more down to 21,800 (30) | 12 |
| row store | 98,700 | 9.99 | 114,000 (1), 109,000 (1) | 47 |
| a32bc37 | 22,800 | 6.9 | 47,500 (22), and four more down to 29,200 (47) | 6 |
| row store | 77,400 | 8.1 | 126,000 (1), 120,000 (4), 109,000 (22), 94,000 (25) | 131 |
| a32bc37 | 20,700 | 7.1 | 43,100 (32), and four more down to 26,400 (53) | 5 |
| semi-sync | 1,280 | 5.6 | 1,720 (52), 1,640 (17), 1,490 (45) | 11 |
| Group Replication | 534 | 6.5 | 715 (26), 681 (19), 618 (53) | 2 |
| semi-sync | 1,560 | 8.0 | | 4 |
| Group Replication | cut off for lack of time | | 751 (19), 715 (34) | |

The row store's median is 3.7 times the baseline's, and **misses the aim of 120,000**. The baseline passes probes of 2 s at over 43,000, and then its tail fails late in the minute, so short runs flatter it.
5a2f626 once held 104,000 to 120,000, and 6a2f2d63 81,200. We do not know whether the host or the code makes the difference.

The search has a weakness: it never climbs again after its probes. So half a minute of a busy host gave 4,790, although the host was quiet for the full run. That run is counted all the same.

## What the gain costs on MariaDB

`bench/costs` ran three times on each build in turn. Processor time and memory are sums over three members. The load is a closed loop of 256 connections on 100,000 accounts.

| | 0f3f3aec | 78e1eda8 |
|---|---|---|
| idle for 5 s, % of a core | 2.2, 1.6, 3.2 | 3.2, 2.6, 1.8 |
| idle, MB | 453, 452, 453 | 468, 479, 471 |
| payments a second | 3,702; 3,745; 3,492 | 23,794; 25,108; 25,036 |
| MB after 3 s of those | 688, 677, 678 | 960, 952, 953 |
| gap when the primary is killed, ms | 42, 49, 73 | 41, 40, 40 |
| stolen, s | 0, 0, 0 | 8, 1, 3 |

In single runs, strong reads rose from 45,965 to 55,628 a second at 64 connections, and fell from 85,803 to 74,583 at 1,000. The host took 2 s from the old build and 26 s from the new.

## The aims

The aims ask for medians of three runs of 60 s. Only the two main numbers have that, so *once* marks a verdict that rests on single runs. The shapes' ratios are of closed loops, at any latency.

| MariaDB, against Galera | Measured | Verdict |
|---|---|---|
| a main number of 20,000, and at best 30,000 | 17,000 | **missed** |
| five times the best peer | 6.7; the other two peers' closed loops are below Galera's search | met once |
| 30,000 with inserts first | 23,522 at any latency | **missed** |
| four fifths of each with 2 ms between members | 9,500 at any latency, but on 8 cores | unmeasured on 32 |
| one `CALL`: three times | 3.1, at a p99 of 53 ms against 14 | met once |
| prepared statements: twice | 1.8 | **missed** |
| `FOR UPDATE`: ahead | 1.04, at a p99 of 724 ms against 52 | level, so not shown |
| sysbench; an ORM's service: ahead | 0.86; 0.79 | **missed** |
| reads: 0.3 of a plain server at 64 connections | 0.31 of Galera's unconfirmed reads | met once |
| reads: 0.5 with enough connections | 0.30 | **missed** |
| the router costs a tenth; a replica applies twice the main number; overload keeps nine tenths | | unmeasured on this build |

| PostgreSQL, against quorum commit | Measured | Verdict |
|---|---|---|
| a main number of 12,000 | 9,040 | **missed** |
| four times the stock number | 4.4 in closed loops; 4.1 times an earlier sitting's search | unmeasured side by side |
| one call holds 20,000 | 22,599 in a closed loop, at a p99 of 10.2 ms | unmeasured for 60 s; 30,000 is missed |
| `FOR UPDATE`: no slower | 1.19 | met once |
| pgbench's TPC-B: no slower | not run; sysbench makes only **0.38** | unmeasured on this build |
| reads: 0.3 at 64 connections, and 0.5 with enough | 0.52 and 0.72 | met once |

## Figures that were replaced

Before early commit, MariaDB made 32,971 to 35,264 uniform transfers a second on 32 cores, at a p99 of 16 to 17 ms. On separate machines of 8 cores, 2 ms apart:

MariaDB and [its peers](../bench/peers/README.md) made these payments a second in closed loops of 3 s, on three sets of machines. Only Synod uses TLS and syncs on a majority.
It holds a p99 of 10 ms on Zipf keys up to 500 to 1,000 a second there.

| | 3 members, uniform | 3, Zipf | 5, uniform | 5, Zipf |
|---|--:|--:|--:|--:|
| Synod | 9,900-12,300 | 1,740-2,060 | 8,700-11,900 | 1,050-1,540 |
| semi-sync | 6,300-8,400 | 1,520-1,660 | 6,100-6,800 | 1,540-1,690 |
| Galera | 7,000-7,300 | 1,280-1,620 | 5,300-6,200 | 1,080-1,330 |

Three members and the client shared 32 cores. These are three runs each, with `--payment double-entry --skew zipf` and a `--warmup` of 2 or 3 s:

| | `synod load` | Result |
|---|---|---|
| row store, 90,000 a second | `--rate 90000 --duration 20s --connections 1000` | p99 5.1, 7.0 and 12 ms |
| row store, 120,000 a second | the same at that rate | p99 8.2 ms, 17 ms and 5 s; the last made only 91,789 a second |
| row store, as fast as it can | `--rate max --duration 15s --connections 256` | 93,857 to 102,443 a second |

The host was busy during the worst runs.

`bench/peak` offers the row store 30,000 a second while things go wrong. On a quiet machine of 8 cores, p99 stayed under 6 ms with five members, through the router, beside large transactions,
or with a member dead, frozen or slow. It was 17 ms while a member caught up. Offered twice its best rate, it kept 93% of that.
On busy hosts the same runs missed by up to seconds, and lost nothing.

At 30,000 a second a backup raised the row store's p99 from about 6 ms to 8.

`bench/beyond-memory` gives the row store nine times as much data as its `store.memory`, and keeps that out of the page cache. These are three runs of 4 s each, on a single member:

| | Result |
|---|---|
| Zipf payments, as fast as it can | 35,503 to 36,188 a second |
| Zipf payments, 30,000 a second | p99 12, 20 and 25 ms |
| uniform payments, as fast as it can | 18,236 to 21,249 a second |
| rebuilding a second member with 2 GB, from the first byte to serving | 688 to 764 MB/s, or under 50 minutes for 2 TB |

PostgreSQL 15 with a synchronous quorum made 2,530 to 2,770 Zipf transfers a second on such machines, where the row store made 17,100 to 28,400.

In thirty minutes at 30,000 a second there, the row store's stores stayed within 1 GiB, but still grew by up to 64 MB in twenty minutes.

On separate machines with data beyond memory, before early commit:

| | row store | at 2 TB | MariaDB | at 2 TB |
|---|---|---|---|---|
| rows, memory | 9 GB, 1 GiB | 64 GB a store | 11 GB, 1.25 GiB | |
| most Zipf payments a second | 21,200 | the same or less | 2,260 | |
| failover after a crash | 68 to 117 ms | under 1 s | 58 to 65 ms | under 1 s, if a replica keeps up |
| restart | 0.4 to 0.7 s | under 1 s | 6 to 8 s | minutes at most |
| rebuild | 245 MB/s | 2.3 hours | 116 MB/s | 4.8 hours |
| disk for a member | | about 4 TB | | over 4 TB |

These runs are of earlier builds. Most were made when `synod load` sent from fewer threads:

```text
system=synod row=main commit=5a2f626 date=2027-01-04T21:14Z machine=32-AMD-EPYC load=5.1 rate=104000 seconds=60 conns=1000 probed=120000 p50=2.923 p99=8.303 p999=14.639 cpu=100 bytes=206 lag=0.02 max=134540 max_conns=1000 max_p99=15.167 max_lag=0.02
system=synod row=main commit=5a2f626 date=2027-01-04T21:17Z machine=32-AMD-EPYC load=16.7 rate=114000 seconds=60 conns=1000 probed=120000 p50=3.315 p99=9.895 p999=15.455 cpu=98 bytes=205 lag=0.03 max=122209 max_conns=1000 max_p99=16.143 max_lag=0.02
system=synod row=main commit=5a2f626 date=2027-01-04T21:20Z machine=32-AMD-EPYC load=18.4 rate=120000 seconds=60 conns=1000 probed=120000 p50=3.173 p99=9.543 p999=18.767 cpu=95 bytes=205 lag=0.02 max=179455 max_conns=1000 max_p99=11.407 max_lag=0.02
system=other-mariadb row=main commit=0f3f3aec date=2027-01-08T17:36Z machine=32-AMD-EPYC load=12.7 rate=2670 seconds=60 conns=1000 probed=3580 p50=1.831 p99=5.583 p999=51.263 cpu=1965 bytes=1023 lag=0.02 max=3959 max_conns=128 max_p99=594.431 max_lag=0.02 stolen=4
system=synod-mariadb row=main commit=c7bfe9b4 date=2027-01-08T17:39Z machine=32-AMD-EPYC load=11.5 rate=8610 seconds=60 conns=1000 probed=9040 p50=2.857 p99=9.047 p999=18.799 cpu=764 bytes=971 lag=0.02 max=10500 max_conns=128 max_p99=100.223 max_lag=0.02 stolen=10
system=galera row=main commit=c7bfe9b4 date=2027-01-08T17:42Z machine=32-AMD-EPYC load=16.8 rate=2200 seconds=60 conns=16 probed=2940 p50=2.737 p99=6.731 p999=11.791 cpu=1078 bytes=952 lag=0.04 max=3128 max_conns=16 max_p99=18.447 max_lag=0.04 stolen=7
system=other-mariadb row=main commit=0f3f3aec date=2027-01-08T17:47Z machine=32-AMD-EPYC load=8.6 rate=2540 seconds=60 conns=1000 probed=2540 p50=1.834 p99=4.823 p999=7.891 cpu=2043 bytes=1024 lag=0.02 max=3510 max_conns=512 max_p99=2875.39 max_lag=0.02 stolen=1
system=synod-mariadb row=main commit=c7bfe9b4 date=2027-01-08T17:49Z machine=32-AMD-EPYC load=11.6 rate=8200 seconds=60 conns=1000 probed=8200 p50=2.855 p99=8.055 p999=14.599 cpu=775 bytes=785 lag=0.02 max=8948 max_conns=1000 max_p99=1015.29 max_lag=0.02 stolen=2
system=galera row=main commit=c7bfe9b4 date=2027-01-08T17:50Z machine=32-AMD-EPYC load=17.4 rate=2200 seconds=60 conns=16 probed=2940 p50=2.253 p99=5.823 p999=28.159 cpu=930 bytes=952 lag=0.04 max=3499 max_conns=16 max_p99=16.311 max_lag=0.03 stolen=13
system=other-mariadb row=main commit=0f3f3aec date=2027-01-08T17:55Z machine=32-AMD-EPYC load=9 rate=3240 seconds=60 conns=1000 probed=3240 p50=2.004 p99=9.255 p999=18.095 cpu=1744 bytes=1015 lag=0.02 max=4218 max_conns=64 max_p99=159.743 max_lag=0.02 stolen=0
system=synod-mariadb row=main commit=c7bfe9b4 date=2027-01-08T17:57Z machine=32-AMD-EPYC load=12.1 rate=7440 seconds=60 conns=1000 probed=8610 p50=2.653 p99=5.915 p999=10.311 cpu=752 bytes=987 lag=0.02 max=9484 max_conns=256 max_p99=230.399 max_lag=0.02 stolen=2
system=galera row=main commit=c7bfe9b4 date=2027-01-08T18:01Z machine=32-AMD-EPYC load=18.3 rate=2800 seconds=60 conns=16 probed=2800 p50=2.707 p99=8.983 p999=15.087 cpu=986 bytes=952 lag=0.04 max=3358 max_conns=16 max_p99=17.487 max_lag=0.03 stolen=1
system=synod-postgres row=main commit=47005a8a date=2027-01-08T18:09Z machine=32-AMD-EPYC load=11.2 rate=2090 seconds=60 conns=1000 probed=2800 p50=3.459 p99=8.823 p999=18.623 cpu=1231 bytes=1002 lag=0.04 max=9395 max_conns=64 max_p99=25.663 max_lag=0.03 stolen=3
system=synod-postgres row=main commit=47005a8a date=2027-01-08T18:16Z machine=32-AMD-EPYC load=5.2 rate=2090 seconds=60 conns=1000 probed=2800 p50=3.439 p99=9.159 p999=20.783 cpu=1207 bytes=1015 lag=0.07 max=9332 max_conns=64 max_p99=27.439 max_lag=0.02 stolen=6
system=synod-mariadb row=main commit=df44124e date=2027-01-08T20:55Z machine=32-AMD-EPYC load=12.3 rate=9040 seconds=60 conns=1000 probed=12100 p50=2.817 p99=6.351 p999=15.871 cpu=738 bytes=970 lag=0.02 max=15001 max_conns=128 max_p99=19.871 max_lag=0.02 stolen=65
system=synod-postgres row=main commit=df44124e date=2027-01-08T20:58Z machine=32-AMD-EPYC load=17.3 rate=2540 seconds=60 conns=1000 probed=9970 p50=3.143 p99=8.027 p999=15.991 cpu=1020 bytes=1078 lag=0.02 max=16065 max_conns=64 max_p99=9.391 max_lag=0.02 stolen=3
system=synod row=steady commit=5a2f626 date=2027-01-04T21:23Z machine=32-AMD-EPYC load=16.3 seconds=308 offered=60000 rate=60000 slowest=67.263 p50=2.231 p99=6.439 p999=10.631 cpu=102 bytes=207 lag=0.02 log_mb=403/403/403/403/403/403/403/403/403/403 store_mb=407/1331/1488/1900/1771/2629/2481/2847/3155/3582 memory_mb=567/732/775/794/831/871/888/902/918/947
system=synod row=main commit=6a2f2d63 date=2027-01-08T23:38Z machine=32-AMD-EPYC load=12.5 rate=81200 seconds=60 conns=1000 probed=109000 p50=2.339 p99=8.391 p999=13.159 cpu=109 bytes=220 lag=0.02 max=144976 max_conns=1000 max_p99=13.719 max_lag=0.14 stolen=112
```
