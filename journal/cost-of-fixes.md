# What the fixes after 97bbc832 cost

**By [4b19dad3](#the-later-fixes-up-to-4b19dad3), MariaDB's main payment had lost 49% of its rate in a closed loop, and 42% of its probed rate.** With its inserts first it lost 14%.
MariaDB's payments that read with `SELECT ... FOR UPDATE` lost 22%, those of five round trips 9%, and PostgreSQL's main payment 8%.
No cost shows on the row store, or in keyed reads on MariaDB or PostgreSQL.

[At aa4686f8](#with-mariadbs-page-check-at-aa4686f8) the main payments had lost 46% on MariaDB and 9% on PostgreSQL in closed loops.
With rows five times the size of MariaDB's cache, uniform transfers kept their rate, at a p99 that was 15% higher.

At the earlier 74099735 no cost showed on MariaDB. PostgreSQL's payments that read `FOR UPDATE` had lost about 40% on 16 connections, and were not measured again.

## Method

The released commit 97bbc832 was compared with 74099735 on 2027-01-09. Later fixes have [their own section](#the-later-fixes-up-to-4b19dad3).
The machine had 32 cores (AMD EPYC, virtual) and 128 GiB, and was otherwise idle. It ran three members and the load
on loopback, with a million accounts, MariaDB 10.11.19 and PostgreSQL 15. The commits took turns, the older first,
for three runs each, and no run was dropped. Each used its own `synod load`; `bench/` is the same in both.

The full search takes minutes for each engine, so a short script over `bench/`'s modules stood in for `bench/run`.
**These figures are not comparable with the published main number**, which must hold for 60 s on an empty cluster.

- A row with a number in brackets is a closed loop on that many connections: the rate at any latency, for 5 to 8 s
  after 2 s of warm-up.
- A "probed" row is the highest rate that held p99 <= 10 ms in a probe of 2 s on 1,000 connections, on a ladder with
  steps of 5%. No longer run confirmed it.
- In each run, an engine's rows shared one new cluster, with the probes last.

## Results at 74099735

Payments or reads a second. The ratio is the new median over the old.

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | 74099735: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| Row store, `main`, probed | 120,000 / 146,000 / 132,000 | 132,000 | 120,000 / 132,000 / 139,000 | 132,000 | 1.00 | overlap |
| MariaDB, `main`, probed | 18,800 / 20,700 / 22,800 | 20,700 | 21,800 / 22,800 / 22,800 | 22,800 | 1.10 | overlap |
| PostgreSQL, `main`, probed | 10,500 / 11,000 / 11,500 | 11,000 | 9,490 / 9,970 / 10,500 | 9,970 | 0.91 | touch |
| Row store, `main` (1,000) | 154,589 / 158,537 / 144,038 | 154,589 | 145,728 / 156,832 / 168,751 | 156,832 | 1.01 | overlap |
| MariaDB, `main` (256) | 26,320 / 27,965 / 28,391 | 27,965 | 26,738 / 28,352 / 28,059 | 28,059 | 1.00 | overlap |
| PostgreSQL, `main` (128) | 16,730 / 17,917 / 18,104 | 17,917 | 17,095 / 17,299 / 17,008 | 17,095 | 0.95 | overlap |
| MariaDB, `for-update` (16) | 4,089 / 4,410 / 4,208 | 4,208 | 4,342 / 4,455 / 4,391 | 4,391 | 1.04 | overlap |
| PostgreSQL, `for-update` (16) | 3,772 / 4,196 / 4,076 | 4,076 | 2,532 / 2,508 / 2,483 | 2,508 | 0.62 | **apart** |
| PostgreSQL, `reads` (64) | 75,535 / 79,790 / 82,983 | 79,790 | 77,913 / 81,798 / 82,064 | 81,798 | 1.03 | overlap |

The fall in `for-update` was then measured again, from new builds, on PostgreSQL alone. This time that row came first on
its cluster, and other payments of several round trips followed. Payments a second, unless the row says otherwise.

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | 74099735: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| `for-update` (16) | 3,436 / 3,859 / 3,741 | 3,741 | 2,164 / 2,211 / 2,307 | 2,211 | 0.59 | **apart** |
| `for-update` (1) | 382 / 361 / 356 | 361 | 290 / 304 / 308 | 304 | 0.84 | **apart** |
| `for-update` (64) | 3,130 / 3,219 / 3,421 | 3,219 | 2,035 / 2,322 / 2,349 | 2,322 | 0.72 | **apart** |
| `for-update`, uniform accounts (16) | 5,306 / 5,189 / 5,345 | 5,306 | 2,650 / 2,930 / 2,817 | 2,817 | 0.53 | **apart** |
| `five-trips` (16) | 6,027 / 6,136 / 6,062 | 6,062 | 5,959 / 5,983 / 6,184 | 5,983 | 0.99 | overlap |
| `prepared` (16) | 5,686 / 5,614 / 5,713 | 5,686 | 5,396 / 6,018 / 5,977 | 5,977 | 1.05 | overlap |
| `for-update` (1), p50 in ms | 2.55 / 2.72 / 2.78 | 2.72 | 3.39 / 3.24 / 3.15 | 3.24 | 1.19 | **apart** |
| `for-update` (16), p50 in ms | 3.19 / 2.92 / 3.04 | 3.04 | 5.74 / 5.86 / 5.54 | 5.74 | 1.89 | **apart** |
| `for-update` (16), p99 in ms | 26.00 / 23.10 / 23.36 | 23.36 | 36.00 / 31.55 / 32.24 | 32.24 | 1.38 | **apart** |

## What follows, and what does not

- **PostgreSQL's `for-update` is slower.** On 16 connections it lost 38% in the first series and 41% in the second, and
  every new run lies far below every old one. It lost 16% on one connection and 28% on 64. Hot accounts are not
  needed for it: with uniform accounts it lost 47%.
- Round trips alone do not explain it, since `five-trips` and `prepared` did not fall. The likely cause is 37248cb5, after
  which the reads of a transaction with an xid also wait until all that they could rest on is chosen. That commit
  was not measured by itself, so this is an inference.
- **PostgreSQL's main number is undecided.** The probed rate was two steps lower in each of the three pairs (9% by the
  medians), but the ranges touch and the probes are short. The closed loop's median is 5% lower, inside the old range.
- The other rows' ranges overlap, so they show neither a loss nor a gain. That does not exclude a small cost: the old
  commit's own runs differ by 8 to 11% in the first series' closed loops, and by up to 22% in the probes.
- Runs this short say nothing about costs that come with checkpoints, compaction or data beyond memory, and
  loopback says nothing about a real network, where a wait for the log is longer.

## The later fixes, up to 4b19dad3

After 74099735, MariaDB's [reordering was deleted](bugs/reordering-shows.md). Each request of a strong session is now confirmed by itself, and
PostgreSQL checks each query's tables against its snapshot. So 97bbc832 was compared with 4b19dad3, on the same day, by the
same method and on the same kind of machine. Fixes merged after 4b19dad3 are in [the next section](#further-fixes-up-to-5bb1c138).

Each closed loop lasted 6 s, and an engine's loops ran in the table's order. Every check of the answers passed, no attempt in a
closed loop failed, no cluster failed over, and no run was dropped. Payments or reads a second:

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | 4b19dad3: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| MariaDB, `main`, probed | 21,800 / 20,700 / 20,700 | 20,700 | 12,100 / 12,700 / 12,100 | 12,100 | 0.58 | **apart** |
| MariaDB, `main` (256) | 24,842 / 26,871 / 27,249 | 26,871 | 13,817 / 13,636 / 14,356 | 13,817 | 0.51 | **apart** |
| MariaDB, `inserts-first` (256) | 25,371 / 27,370 / 27,520 | 27,370 | 22,390 / 23,468 / 24,728 | 23,468 | 0.86 | **apart** |
| MariaDB, `for-update` (16) | 3,992 / 4,179 / 4,241 | 4,179 | 3,012 / 3,252 / 3,591 | 3,252 | 0.78 | **apart** |
| MariaDB, `five-trips` (16) | 6,446 / 6,740 / 6,940 | 6,740 | 5,663 / 6,222 / 6,127 | 6,127 | 0.91 | **apart** |
| MariaDB, `reads` (64) | 55,874 / 58,449 / 62,532 | 58,449 | 40,098 / 57,882 / 56,947 | 56,947 | 0.97 | overlap |
| PostgreSQL, `main` (128) | 17,198 / 17,993 / 17,850 | 17,850 | 15,930 / 16,420 / 16,515 | 16,420 | 0.92 | **apart** |
| PostgreSQL, `reads` (64) | 69,416 / 75,597 / 76,880 | 75,597 | 74,220 / 72,461 / 75,608 | 74,220 | 0.98 | overlap |
| Row store, `main` (1,000) | 104,110 / 151,563 / 165,446 | 151,563 | 145,446 / 147,928 / 148,248 | 147,928 | 0.98 | overlap |

The p99 of two of those loops rose steeply. In ms:

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | 4b19dad3: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| MariaDB, `main` (256) | 18.1 / 17.4 / 16.7 | 17.4 | 125.5 / 127.8 / 121.5 | 125.5 | 7.22 | **apart** |
| MariaDB, `inserts-first` (256) | 16.9 / 16.2 / 16.2 | 16.2 | 51.4 / 52.5 / 54.2 | 52.5 | 3.23 | **apart** |

- **MariaDB's main payment makes about half its old rate.** The likely cause is the deleted reordering, since the payment
  with its inserts first lost much less. No fix was measured by itself, so this is an inference.
- **Writing the inserts first gets most of the rate back, but not the tail.** It makes 87% of the old main payment's rate,
  at three times its p99. Its rate within 10 ms was not probed.
- MariaDB's `for-update` and `five-trips`, and PostgreSQL's main payment, are slower too: every new run lies below every
  old one. These runs do not say which fix costs that.
- The ranges of the keyed reads and of the row store overlap. Those of MariaDB's reads and the row store are wide, and could hide a cost.
- The first pair of runs was the most disturbed. The cores waited for their host for 29 s in all in the old commit's run and 16 s
  in the new one's, against 2 to 8 s in the others. That may explain the row store's 104,110 and MariaDB's 40,098 reads.

## Further fixes, up to 5bb1c138

97bbc832 was compared with 5bb1c138 on 2027-01-10, by the same method and on the same kind of machine, with closed loops
of 6 s in the table's order. Every check of the answers passed, and so did `synod verify` on each cluster. No attempt failed,
no cluster failed over, and no run was dropped. Payments or reads a second, unless the row says otherwise:

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | 5bb1c138: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| PostgreSQL, `main` (128) | 17,060 / 17,067 / 17,850 | 17,067 | 14,269 / 15,973 / 15,905 | 15,905 | 0.93 | **apart** |
| PostgreSQL, `five-trips` (16) | 6,225 / 6,463 / 6,679 | 6,463 | 6,328 / 6,437 / 6,359 | 6,359 | 0.98 | overlap |
| PostgreSQL, `reads` (64) | 55,838 / 74,746 / 73,940 | 73,940 | 70,994 / 72,776 / 62,926 | 70,994 | 0.96 | overlap |
| MariaDB, `main` (256) | 22,325 / 27,329 / 25,606 | 25,606 | 13,896 / 13,736 / 13,280 | 13,736 | 0.54 | **apart** |
| MariaDB, `five-trips` (16) | 6,032 / 6,798 / 6,456 | 6,456 | 6,138 / 6,075 / 5,791 | 6,075 | 0.94 | overlap |
| Row store, `main` (1,000) | 114,776 / 128,116 / 135,860 | 128,116 | 135,067 / 143,672 / 150,251 | 143,672 | 1.12 | overlap |
| PostgreSQL, `main` (128), p99 in ms | 12.9 / 12.3 / 11.8 | 12.3 | 15.7 / 13.8 / 13.1 | 13.8 | 1.12 | **apart** |
| MariaDB, `main` (256), p99 in ms | 20.4 / 16.6 / 17.6 | 17.6 | 126.0 / 126.0 / 127.6 | 126.0 | 7.14 | **apart** |

- **The main payments have lost about what they had at 4b19dad3:** 46% on MariaDB (49% then) and 7% on PostgreSQL (8% then).
  So no further cost shows, but 4b19dad3 itself did not run in this series.
- **The cost of PostgreSQL's new planner hook (fcb29a20), which walks every `SELECT`, is undecided.** The median of `reads` is
  4% lower, and the ranges are wide. Every new run lies below the two better old ones. The read is of one row by its key,
  so it says nothing about large queries.
- The other overlapping ranges show neither a loss nor a gain. The cores waited for their host for 57 / 13 / 9 s in all in the
  old commit's runs, and 26 / 4 / 16 s in the new one's. The first old run was that commit's slowest in every row, and
  it alone makes the ranges of `reads` and of both `five-trips` overlap, so a small cost there is not excluded.
- **Not measured:** the whole page images that PostgreSQL logs after a promotion (d2a5dadf), and the extra flush in MariaDB's
  schema changes (3f0f4866). No loop here has a failover or a schema change. Nor were the probed rates, `for-update`,
  `inserts-first` or MariaDB's `reads` measured again.

## With MariaDB's page check, at aa4686f8

MariaDB now [checks each page against a note](bugs/old-page-allows-an-overdraft.md), and runs without native asynchronous I/O.
97bbc832 was compared with aa4686f8 on 2027-01-10, by the same method, on a machine of the same kind that ran nothing else.
The closed loops lasted 6 s, in the table's order. Every check of the answers passed, and so did `synod verify` on these clusters.
No attempt failed, no cluster failed over, and no run was dropped. Payments a second, unless the row says otherwise:

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | aa4686f8: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| PostgreSQL, `main` (128) | 17,932 / 17,145 / 10,789 | 17,145 | 16,421 / 12,115 / 15,556 | 15,556 | 0.91 | overlap |
| PostgreSQL, `five-trips` (16) | 6,540 / 6,377 / 4,288 | 6,377 | 6,521 / 6,502 / 7,019 | 6,521 | 1.02 | overlap |
| MariaDB, `main` (256) | 27,607 / 26,522 / 23,655 | 26,522 | 14,348 / 14,626 / 13,912 | 14,348 | 0.54 | **apart** |
| MariaDB, `five-trips` (16) | 6,798 / 6,736 / 6,407 | 6,736 | 6,130 / 5,023 / 6,144 | 6,130 | 0.91 | **apart** |
| Row store, `main` (1,000) | 145,604 / 158,912 / 145,946 | 145,946 | 151,820 / 123,563 / 151,396 | 151,396 | 1.04 | overlap |
| PostgreSQL, `main` (128), p99 in ms | 12.7 / 12.5 / 22.6 | 12.7 | 12.9 / 21.3 / 14.2 | 14.2 | 1.12 | overlap |
| MariaDB, `main` (256), p99 in ms | 16.4 / 17.2 / 19.8 | 17.2 | 122.6 / 122.5 / 132.4 | 122.6 | 7.12 | **apart** |
| Row store, `main` (1,000), p99 in ms | 15.6 / 14.3 / 17.0 | 15.6 | 44.5 / 19.3 / 16.7 | 19.3 | 1.24 | overlap |

- **No further cost shows.** MariaDB's main payment has lost 46%, as at 5bb1c138, and its `five-trips` 9%, as at 4b19dad3.
  Neither of those commits ran in this series.
- PostgreSQL's main payment is 9% lower by the medians, against 7% and 8% before. Each commit had one disturbed run: the cores waited
  for their host for 81 s on the old commit's third PostgreSQL cluster and 58 s on the new one's second, against at most 2 s on the others.
  Without those two runs the ranges are apart.
- The row store's p99 was 44.5 ms in one new run in which the host took no time. The cause is unknown.

### Rows five times the size of MariaDB's cache

Those loops fit in the cache, so they say little about the page check. The same runs therefore also made uniform transfers on 64 connections,
for 10 s after 2 s of warm-up, among a million accounts with 250 more bytes each. That table's file took 324 to 340 MiB on each member.
The loop ran once with the usual cache of 4 GiB, last on the MariaDB cluster above, and once on a new cluster with 64 MiB. Both used `O_DIRECT`.
The old commit's server reported native asynchronous I/O as on, with 4 writing threads, and the new one's as off, with 14.

| Figure | 97bbc832: runs 1 / 2 / 3 | Median | aa4686f8: runs 1 / 2 / 3 | Median | Ratio | Ranges |
|---|---|--:|---|--:|--:|---|
| 4 GiB, transfers a second | 24,321 / 23,460 / 24,981 | 24,321 | 23,661 / 23,866 / 21,743 | 23,661 | 0.97 | overlap |
| 4 GiB, p99 in ms | 5.0 / 5.4 / 4.7 | 5.0 | 5.4 / 5.3 / 6.3 | 5.4 | 1.08 | overlap |
| 64 MiB, transfers a second | 3,858 / 3,012 / 3,576 | 3,576 | 3,498 / 3,724 / 3,652 | 3,652 | 1.02 | overlap |
| 64 MiB, p50 in ms | 11.1 / 15.4 / 12.1 | 12.1 | 10.3 / 10.0 / 9.9 | 10.0 | 0.82 | **apart** |
| 64 MiB, p99 in ms | 102.8 / 115.6 / 110.3 | 110.3 | 132.7 / 124.9 / 127.4 | 127.4 | 1.15 | **apart** |

- **With the small cache no loss of rate shows, but the p99 is 15% higher,** and the p50 is 18% lower. The primary then read and wrote
  about 5,000 to 7,500 pages a second each. With 4 GiB it read and wrote none.
- A small loss of rate is not excluded. In the old commit's second run with 64 MiB the cores waited 37 s for their host, against at most 4 s
  in the others. The new median is 2% below the mean of the other two old runs.
- These figures hold every fix since 97bbc832, and not the page check alone. The disk's latency was not measured, and no slower disk was tried.
  The notes had room in the kernel's cache.
- With 64 MiB the answers were checked too, no attempt failed and no cluster failed over, but `synod verify` was not run.

## Repeating it

The script started each of `bench/systems.py`'s Synod systems, and called `work.pay` with the rate `max` for the closed loops. The probes were `search.bracket` over `work.probe`.
The row with uniform accounts is `synod load --skew=uniform --style=interactive --for-update`. `bench/run --rows main,for-update` measures the same at full length.
For the later fixes, the rows are `main,inserts-first,for-update,five-trips,reads`.
For 5bb1c138 they are `main,five-trips,reads`, and for aa4686f8 `main,five-trips`.
The rows beyond the cache are `synod load --skew=uniform --account-bytes=250`, with `innodb_buffer_pool_size = 64M` in a copy of `bench/peers/innodb.cnf`.
