# The baseline

The baseline is commit `a32bc37`: the first version that does the main job, before any speed work.
Later versions are measured against it.

Three members and the client on one otherwise idle 32-core virtual machine (AMD EPYC; its host has
other tenants), default settings, 1,000,000 accounts. `bench/run --seconds 6` as of `29e6d71`, three
times; each figure is the median, with the range. The peers ran once each on the same machine,
between Synod's runs. Every member of every system passed the check.

| Row | Threads | Commits/s | p99, ms | CPU, µs/commit | Best peer, at any p99 | Ratio | Target |
|---|--:|--:|--:|--:|--:|--:|--:|
| Zipf, one round trip | 128 | 40,800 (37,200-41,000) | 6.2-7.3 | 161 | 4,870 PostgreSQL | 8.4x | 10x |
| Hot, one round trip | 64 | 14,500 (13,900-15,300) | 12.3-12.5 | 287 | 1,030 Galera | 14x, p99 missed | 25x |
| Uniform, one round trip | 128 | 38,100 (37,900-38,900) | 7.3-7.6 | 177 | 20,200 PostgreSQL | 1.9x | 4x |
| Zipf, five round trips | 32 | 10,700 (10,600-11,200) | 5.2-5.7 | 535 | 3,890 PostgreSQL | 2.8x | 1.5x |
| Uniform, five round trips | 64-128 | 16,400 (16,000-25,900) | 7.0-9.4 | 413 | 18,300 PostgreSQL | 0.9x | 1.5x |
| The log alone | 2,048 | 694,000 (636,000-755,000) | 10.6-13.3 | | 27,900 etcd | 25x, p99 missed | 25x |

- CPU per commit (uniform): 177 µs against PostgreSQL's 753, or 0.24x. The target is 0.25x.
- One client's median: 1.14 ms (1.10-1.18) against PostgreSQL's 1.21, or 0.94x. The target is 0.67x.
- The log alone reaches 1.23-1.24 million/s with 32,768 in flight, at a p99 of 45-55 ms.

Open loop (`synod load`, double-entry, Zipf, 1,000 connections, 2 s after 1 s of warm-up, on the
cluster that had just done the rows above):

| Offered | p99 in the three runs, ms |
|--:|---|
| 10,000/s | 5.2, 25, 4.9 |
| 30,000/s | 189, 53, 49 |
| 50,000/s | 171, 408, 496 |

So the baseline keeps up with 30,000/s, but misses 10 ms there by a wide margin.

**A flaw in these figures.** Every sysbench trial at 512 threads or more, and most at 256, collapsed,
and the fault was the client's: see [benchmark-method.md](benchmark-method.md). The rows above are
what plain sysbench shows, but they understate what the baseline can do with more threads.
Measured again without the flaw, its median on Zipf was 92,016/s: see [below](#d944d6f-against-the-baseline).

With sysbench's compiler off (`bench/run --seconds 4 --threads 128,256,512` as of `9ea7527`, three
times, on another such machine whose host was busier):

| Row | Threads | Commits/s | p99, ms | CPU, µs/commit |
|---|--:|--:|--:|--:|
| Zipf, one round trip | 256 | 59,800 (49,400-76,600) | 6.8-10.3 | 131 |
| Hot, one round trip | 128 | 16,400 (14,300-19,200) | 10.8-26.7 | 266 |
| Uniform, one round trip | 256 | 64,400 (39,900-66,300) | 8.1-16.1 | 143 |
| Uniform, five round trips | 128-256 | 22,600 (21,700-22,900) | 9.6-20.7 | 365 |

Compare a later version with the table that used the same client. The difference between the two
tables is no gain of Synod's.

## `d944d6f` against the baseline

The median and the range of three alternating runs of 6 s, with sysbench in a closed loop. Every run is in
`bench/results/comparison.json` at 401ae64.

| | Baseline | `d944d6f` | |
|---|--:|--:|---|
| Zipf, commits/s | 92,016 (30,322-98,733) | 98,537 (79,640-109,967) | no gain shown |
| One hot account, commits/s | 21,946 (20,384-23,754) | 42,814 (38,890-48,565) | **1.95x** |
| Uniform, commits/s | 44,587 (27,240-92,331) | 97,371 (51,081-113,118) | mostly the thread count chosen; with 384, 92,331 against 97,371-113,118 |
| CPU per commit (uniform), µs | 150 (121-216) | 122 (114-164) | no gain shown |
| One client's median, ms | 1.14 (0.92-1.27) | 1.10 (0.90-1.14) | no gain shown |
| Open loop at 30,000/s, p99 ms | 22 (5.5-36) | 6.8 (5.9-7.3) | within 10 ms in three runs, against one |
| Open loop at 50,000/s, p99 ms | 189 (40-238) | 12 (10-18) | **a sixteenth** |

So the Zipf figure comes from the design, which the baseline already had. Tuning since then doubled
the hot account and cut the tail under load. Each open-loop point lasted only 2 s. No run
kept up with 75,000/s; p99 there was 129, 381 and 515 ms.
