# The main number on MariaDB before early commit

**The problem.** No search for the main number had been run on MariaDB or its peers for the full 60 s. The figure of "about 3,000" came from runs of a few seconds. Early commit needs a baseline by the same method.

## The released build beside its peers

This is 0f3f3aec on 32 virtual cores, with `bench/run --rows main --runs 1`, three times in turn. *Stolen* is the processor time that the host withheld from all cores during a whole search, from `/proc/stat`.
The two peers ran one after the other, and share that figure.

| Run | Synod on MariaDB | Stolen | Galera | PostgreSQL, quorum commit | Stolen |
|---|--:|--:|--:|--:|--:|
| 1 | 1,110 | 101 s in 219 s | 2,800 | 2,200 | 1 s in 364 s |
| 2 | 3,580 | 0 s in 113 s | 2,090 | 1,900 | 128 s in 513 s |
| 3 | 1,990 | 43 s in 186 s | 2,540 | 1,990 | 4 s in 409 s |

- **The host decides the result.** Synod's three runs are in the order of their stolen time. With none it beat Galera's best by a quarter, and its median is below Galera's.
- **Synod collapses where Galera only slows.** In run 1, an offer of 2,670 a second made 738, with a p50 of 1.3 s. Synod gets 1,000 connections, and Galera the pool that suits it, of 8 to 64.
  A guess, not tested: after a stall hundreds of sessions wait for the hottest row, and serve it more slowly than a few would.
- **Probes of 2 s flatter PostgreSQL.** They found 2,540 to 2,940, and each longer run at that rate failed after 12 to 16 s.

## What the fixes of format level 4 cost

0f3f3aec and a940fbdb ran in turn, three times each, with `synod load --payment double-entry --warmup 2s --duration 15s`. Every payment was checked.

| Payments a second | 0f3f3aec | a940fbdb |
|---|---|---|
| Stolen, in each 100 s | 176, 192, 55 s | 190, 104, 154 s |
| MariaDB, Zipf, closed loop on 64 connections | 4,161, 4,056, 2,722 | 1,472, 4,423, 2,938 |
| MariaDB, uniform, on 256 | 20,257, 15,518, 18,195 | 9,175, 20,488, 12,171 |
| MariaDB, Zipf, a round trip for each statement with `FOR UPDATE`, on 32 | 1,979, 1,343, 2,066 | 1,467, 2,136, 1,609 |
| Row store, Zipf, on 256 | 68,086, 50,826, 98,028 | 100,782, 75,378, 75,653 |
| Row store, p99 at an offer of 90,000 | 4,082, 1,587, 5.8 ms | 6.5, 516, 6.3 ms |

The host was too busy for this to show a cost or rule one out. The new build's medians on MariaDB are lower, but it has both the worst and the best run in two rows, and the best in the third.

Two things that these fixes put on a payment's path are worth a profile. `history::refusal` looks through a table's columns for each changed row, also if the table has no versions.
And the server now tests an equality again after it has found the row by an index.

### Again, on a quiet host

0f3f3aec and 7aa95c17 ran in turn in the same way, for 12 s each. The stolen seconds of a run follow in brackets, unless they were 0.

| | 0f3f3aec | 7aa95c17 |
|---|---|---|
| MariaDB, Zipf, closed loop on 64 connections | 4,366, 4,343, 4,293 (1) | 3,973, 4,290, 4,243 |
| MariaDB, p99 at 3,000 a second on 1,000 | 5.1, 7.1, 5.3 ms | 7.8, 5.0, 7.8 ms |
| MariaDB, uniform, on 256 | 19,961 (3), 20,202 (2), 21,273 (1) | 19,141 (16), 20,546 (1), 19,130 (5) |
| MariaDB, round trips with `FOR UPDATE`, on 32 | 1,942, 1,815, 2,012 | 1,947 (1), 2,036, 1,875 |
| Row store, p99 at 90,000 a second | 5.2 (1), 4.6 (1), 23.9 ms | 4.8, 4.2, 8.3 ms (6) |

The medians fall by 2% on Zipf keys, where all three new runs are below all three old ones, and by 5% on uniform keys, where the ranges overlap.

## The new PostgreSQL engine, untuned

These ran in that same sitting, with default settings, on 32 connections, for 12 s, with nothing stolen. They are not the main number, which takes 1,000 connections and 60 s, and so includes checkpoints.

| Double-entry Zipf payments | Three runs |
|---|---|
| Closed loop | 11,573, 11,417, 11,545 a second, at a p99 of 6.8 to 6.9 ms |
| p99 at 3,000 a second | 5.1, 5.5, 6.9 ms |
| p99 at 6,000 a second | 7.3, 9.4, 6.7 ms |
| A round trip for each statement, with `FOR UPDATE` | 1,058, 1,064, 998 a second |

The last row is the worst gap: each answer that shows a row waits for a round of the log, while the hot row stays locked.
