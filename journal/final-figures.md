# The published figures, and which aims they meet

**Problem.** The published searches were from earlier builds, the peers and the last release had one run each, and so had every other shape of payment.

**Decision.** At 6c06bbf6, both server engines, Galera, stock PostgreSQL and the last release took three turns each. The host disturbed all three of MariaDB's searches, so a second sitting added three more, between the shapes' closed loops.
**All six count, and the published median is the lower middle one: 9,970.** The second sitting alone would give 19,700. We chose to pool them before we saw it, since to keep the better sitting would be to drop runs for the host's sake.

[runs.txt](../bench/results/runs.txt) has every complete run. Two later changes, to the limit on a large `DROP` and to reading ahead for cascades, are on no payment's path and were not timed.

## The searches at 6c06bbf6

Each cell is the rate that held for 60 s, and in brackets the seconds of processor time that the host took during that search. They ran line by line.

| MariaDB | Galera | MariaDB, 0f3f3aec | PostgreSQL | Stock PostgreSQL |
|--:|--:|--:|--:|--:|
| 9,970 (254) | 751 (60) | 1,810 (27) | 4,140 (390) | 1,720 (4) |
| 9,970 (137) | 2,200 (28) | 2,670 (5) | 11,000 (1) | 2,200 (1) |
| 3,580 (566) | 2,670 (3) | 2,940 (2) | 9,970 (44) | 2,200 (1) |
| *second sitting:* 17,000 (39) | | | | |
| 19,700 (10) | | | | |
| 20,700 (3) | | | | |

In every column, no search with more stolen time did better. MariaDB's short probes held 19,700 or more in all six searches, and its closed loop stayed between 25,373 and 26,640, so we blame the host and not the build.
But each of its first three searches lost far more time than the searches just before and after it. It keeps some twenty cores busy where Galera keeps six, so it may provoke a crowded host as well as suffer from one.
We did not separate those, and a user on shared virtual machines should expect the lower figures. The search adds to the fall: its strides grow, so a bad half minute takes it from 17,900 to 9,970.

## The aims

The shapes' ratios are of closed loops of 5 s at any latency, where the aims ask for 60 s. They are medians of three, or the lower of two for PostgreSQL's last three shapes and stock's `FOR UPDATE`, whose third turn was cut off for lack of time.

| MariaDB, against Galera | Measured | Verdict |
|---|---|---|
| a main number of 20,000, and at best 30,000 | 9,970; one search of six held 20,700 | **missed** |
| five times the best peer in the same sitting | 4.5; 8.2 in closed loops | **missed** |
| 30,000 with inserts first | 27,644 at any latency | **missed** |
| four fifths of each with 2 ms between members | 9,500 at any latency, but on 8 cores | unmeasured on 32 |
| one `CALL`: three times | 3.5, at a p99 of 46 ms against 13 | met |
| prepared statements: twice | 1.9 | **missed** |
| `FOR UPDATE`: ahead | 1.02, at a p99 of 664 ms against 16 | level, so not shown |
| sysbench: ahead | 1.01, and 0.95 in the one pair that the host left alone | level, so not shown |
| an ORM's service: ahead | 0.77 | **missed** |
| reads: 0.3 of a plain server at 64 connections | 0.25 of Galera's unconfirmed reads; one run at 78e1eda8 had 0.31 | **missed** |
| reads: 0.5 with enough connections | 0.33 | **missed** |
| the router costs a tenth; a replica applies twice the main number; overload keeps nine tenths | | unmeasured on this build |

| PostgreSQL, against quorum commit | Measured | Verdict |
|---|---|---|
| a main number of 12,000 | 9,970; 11,000 at best | **missed** |
| four times the stock number | 4.5 | met |
| one call holds 20,000 | 18,459 in a closed loop | **missed** |
| `FOR UPDATE`: no slower | 1.07 and 1.09 in two pairs; a third run, which had no partner, was below both of stock's | level |
| pgbench's TPC-B: no slower | [ahead in one short run](postgres-wake-ups.md); sysbench makes only **0.37** | not shown |
| reads: 0.3 at 64 connections, and 0.5 with enough | 0.58 and 0.78 | met |

No single `make bench` made all of this: it was run in pieces, and only the main payment was searched. The row store was compared with the baseline, but not with 0f3f3aec.

## The searches at 78e1eda8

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

These are the runs that those of 6c06bbf6 replaced:

```text
system=postgres row=main commit=47005a8a date=2027-01-08T18:13Z machine=32-AMD-EPYC load=12.7 rate=2200 seconds=60 conns=32 probed=2310 p50=1.934 p99=9.127 p999=78.911 cpu=816 bytes=1193 lag=0.16 max=3017 max_conns=64 max_p99=369.407 max_lag=0.15 stolen=0
system=synod-mariadb row=main commit=78e1eda8 date=2027-01-09T00:48Z machine=32-AMD-EPYC load=13.7 rate=17000 seconds=60 conns=1000 probed=17000 p50=3.021 p99=7.555 p999=16.175 cpu=861 bytes=968 lag=0.02 max=22554 max_conns=512 max_p99=39.775 max_lag=0.02 stolen=36
system=galera row=main commit=78e1eda8 date=2027-01-09T00:50Z machine=32-AMD-EPYC load=28.1 rate=2540 seconds=60 conns=16 probed=2940 p50=2.465 p99=6.719 p999=10.887 cpu=974 bytes=952 lag=0.04 max=3619 max_conns=16 max_p99=15.879 max_lag=0.03 stolen=1
system=synod-postgres row=main commit=78e1eda8 date=2027-01-09T00:55Z machine=32-AMD-EPYC load=9.1 rate=9040 seconds=60 conns=1000 probed=9490 p50=2.639 p99=6.155 p999=46.335 cpu=782 bytes=704 lag=0.02 max=15423 max_conns=128 max_p99=14.175 max_lag=0.02 stolen=14
system=other-mariadb row=main commit=0f3f3aec date=2027-01-09T00:58Z machine=32-AMD-EPYC load=12.6 rate=3410 seconds=60 conns=1000 probed=3410 p50=1.8 p99=8.543 p999=16.095 cpu=1625 bytes=1023 lag=0.02 max=4136 max_conns=128 max_p99=538.111 max_lag=0.02 stolen=1
system=synod-mariadb row=main commit=78e1eda8 date=2027-01-09T01:00Z machine=32-AMD-EPYC load=12.6 rate=17900 seconds=60 conns=1000 probed=20700 p50=2.603 p99=6.219 p999=13.231 cpu=844 bytes=969 lag=0.02 max=26018 max_conns=256 max_p99=17.295 max_lag=0.02 stolen=7
system=synod-postgres row=main commit=78e1eda8 date=2027-01-09T01:03Z machine=32-AMD-EPYC load=21.6 rate=9040 seconds=60 conns=1000 probed=9040 p50=2.631 p99=6.059 p999=33.759 cpu=790 bytes=890 lag=0.03 max=14876 max_conns=128 max_p99=15.479 max_lag=0.02 stolen=16
system=synod-mariadb row=for-update commit=78e1eda8 date=2027-01-09T01:06Z machine=32-AMD-EPYC load=19.5 max=3779 max_conns=256 max_p99=723.967 max_lag=0.02 stolen=0
system=galera row=for-update commit=78e1eda8 date=2027-01-09T01:06Z machine=32-AMD-EPYC load=17.5 max=3642 max_conns=32 max_p99=52.287 max_lag=0.03 stolen=0
system=synod-postgres row=for-update commit=78e1eda8 date=2027-01-09T01:07Z machine=32-AMD-EPYC load=16.6 max=3982 max_conns=16 max_p99=21.919 max_lag=0.02 stolen=4
system=postgres row=for-update commit=78e1eda8 date=2027-01-09T01:08Z machine=32-AMD-EPYC load=19.7 max=3346 max_conns=16 max_p99=35.391 max_lag=0.15 stolen=0
system=synod-mariadb row=call commit=78e1eda8 date=2027-01-09T01:08Z machine=32-AMD-EPYC load=16.4 max=12212 max_conns=128 max_p99=52.767 max_lag=0.02 stolen=19
system=galera row=call commit=78e1eda8 date=2027-01-09T01:08Z machine=32-AMD-EPYC load=21.8 max=3968 max_conns=16 max_p99=13.655 max_lag=0.03 stolen=0
system=synod-postgres row=call commit=78e1eda8 date=2027-01-09T01:09Z machine=32-AMD-EPYC load=17.3 max=22599 max_conns=128 max_p99=10.159 max_lag=0.02 stolen=1
system=postgres row=call commit=78e1eda8 date=2027-01-09T01:09Z machine=32-AMD-EPYC load=18.8 max=3762 max_conns=16 max_p99=35.455 max_lag=0.15 stolen=0
system=synod-mariadb row=main commit=78e1eda8 date=2027-01-09T01:10Z machine=32-AMD-EPYC load=15.2 rate=3760 seconds=60 conns=1000 probed=3760 p50=4.351 p99=9.839 p999=14.391 cpu=906 bytes=983 lag=0.03 max=3921 max_conns=128 max_p99=84.863 max_lag=0.03 stolen=542
system=synod-postgres row=main commit=78e1eda8 date=2027-01-09T01:12Z machine=32-AMD-EPYC load=14.1 rate=1720 seconds=60 conns=1000 probed=2800 p50=2.243 p99=6.227 p999=24.287 cpu=1312 bytes=1110 lag=0.03 max=8948 max_conns=128 max_p99=28.607 max_lag=0.04 stolen=1060
system=synod-mariadb row=reads commit=78e1eda8 date=2027-01-09T01:16Z machine=32-AMD-EPYC load=10.2 max=74583 max_conns=1000 max_p99=21.311 max_lag=0.02 pool=55628 stolen=26
system=other-mariadb row=reads commit=0f3f3aec date=2027-01-09T01:17Z machine=32-AMD-EPYC load=12.3 max=85803 max_conns=1000 max_p99=14.399 max_lag=0.02 pool=45965 stolen=2
system=galera row=reads commit=78e1eda8 date=2027-01-09T01:17Z machine=32-AMD-EPYC load=20.1 max=245692 max_conns=256 max_p99=3.481 max_lag=0.04 pool=178008 stolen=24
system=postgres row=main commit=78e1eda8 date=2027-01-09T01:18Z machine=32-AMD-EPYC load=48.8 max=3377 max_conns=32 max_p99=115.711 max_lag=0.15 stolen=0
system=synod-mariadb row=inserts-first commit=78e1eda8 date=2027-01-09T01:20Z machine=32-AMD-EPYC load=11.1 max=23522 max_conns=256 max_p99=18.831 max_lag=0.02 stolen=10
system=synod-mariadb row=prepared commit=78e1eda8 date=2027-01-09T01:20Z machine=32-AMD-EPYC load=14.1 max=4722 max_conns=256 max_p99=468.735 max_lag=0.02 stolen=1
system=galera row=prepared commit=78e1eda8 date=2027-01-09T01:21Z machine=32-AMD-EPYC load=16.3 max=2589 max_conns=16 max_p99=23.343 max_lag=0.04 stolen=0
system=synod-postgres row=prepared commit=78e1eda8 date=2027-01-09T01:21Z machine=32-AMD-EPYC load=13 max=3640 max_conns=128 max_p99=641.023 max_lag=0.02 stolen=12
system=postgres row=prepared commit=78e1eda8 date=2027-01-09T01:22Z machine=32-AMD-EPYC load=16.9 max=2458 max_conns=16 max_p99=54.879 max_lag=0.14 stolen=0
system=synod-mariadb row=oltp commit=78e1eda8 date=2027-01-09T01:22Z machine=32-AMD-EPYC load=13.4 max=4428 max_conns=64 max_p99=26.2 max_lag=0.01 stolen=30
system=galera row=oltp commit=78e1eda8 date=2027-01-09T01:23Z machine=32-AMD-EPYC load=18.9 max=5170 max_conns=64 max_p99=21.89 max_lag=0.02 stolen=2
system=synod-postgres row=oltp commit=78e1eda8 date=2027-01-09T01:23Z machine=32-AMD-EPYC load=18.1 max=4038 max_conns=128 max_p99=48.34 max_lag=0.01 stolen=0
system=postgres row=oltp commit=78e1eda8 date=2027-01-09T01:24Z machine=32-AMD-EPYC load=28.7 max=10516 max_conns=64 max_p99=11.45 max_lag=0.11 stolen=1
system=synod-mariadb row=orm commit=78e1eda8 date=2027-01-09T01:24Z machine=32-AMD-EPYC load=31 max=31023 max_conns=128 max_p99=216.319 max_lag=0.02 stolen=2
system=galera row=orm commit=78e1eda8 date=2027-01-09T01:25Z machine=32-AMD-EPYC load=28.3 max=39044 max_conns=32 max_p99=15.247 max_lag=0.04 stolen=1
system=synod-postgres row=orm commit=78e1eda8 date=2027-01-09T01:25Z machine=32-AMD-EPYC load=23 max=26392 max_conns=32 max_p99=6.779 max_lag=0.02 stolen=6
system=postgres row=orm commit=78e1eda8 date=2027-01-09T01:26Z machine=32-AMD-EPYC load=19.5 max=31091 max_conns=32 max_p99=16.767 max_lag=0.16 stolen=1
system=synod-postgres row=reads commit=78e1eda8 date=2027-01-09T01:26Z machine=32-AMD-EPYC load=15.1 max=95693 max_conns=512 max_p99=18.175 max_lag=0.02 pool=69356 stolen=11
system=postgres row=reads commit=78e1eda8 date=2027-01-09T01:27Z machine=32-AMD-EPYC load=46.4 max=132128 max_conns=128 max_p99=2.129 max_lag=0.12 pool=134565 stolen=8
```
