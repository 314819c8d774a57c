# What the fixes after 97bbc832 cost

On PostgreSQL, payments that read with `SELECT ... FOR UPDATE` lost about 40% of their rate on 16 connections.
PostgreSQL's main number may have lost a little. No cost shows on the row store, on MariaDB, or in PostgreSQL's keyed reads.

## Method

The released commit 97bbc832 was compared with 74099735 on 2027-01-09. Fixes merged after 74099735 were not measured.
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

## Results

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

## Repeating it

The script started each of `bench/systems.py`'s Synod systems, and called `work.pay` with the rate `max` for the closed loops. The probes were `search.bracket` over `work.probe`.
The row with uniform accounts is `synod load --skew=uniform --style=interactive --for-update`. `bench/run --rows main,for-update` measures the same at full length.
