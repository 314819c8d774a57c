# Runs of the scenarios

Every run is here, failed ones too. No limit, timing or workload was changed.

## `shrink` and `outrun`

All ran on 2027-01-05, with three members unless it says five. Neither scenario uses `--rate`. They had six cores of 32 to themselves, but for what the tables say.
The other cores were saturated and the disk was shared, so the machine was not quiet. *Load* is its average at a run's start and end. *The attempt* is c933f687 with [fewer syncs and wider spacing](bugs/slow-disks-delay-a-removal.md), and the new limits on schema changes and transactions.

| `shrink` | build | beside it | load | first removal, of 120 s | verdict |
|---|---|---|---|--:|---|
| row store | c933f687 | `outrun` | 206, 236 | 17 s | held |
| MariaDB | c933f687 | `outrun` | 139, 206 | timed out | **`Recovers` broken** |
| MariaDB | the attempt | it had the 20 saturated cores instead | 182, 197 | not reached | no verdict: "the log hardly grows" |
| MariaDB | the attempt | `outrun`, three small clusters in turn | 116, 160 | 120 s | held |
| MariaDB | the attempt | the next run, two scripts | 184, 143 | 115 s | held |
| MariaDB, five | the attempt | the last run, two scripts | 184, 139 | timed out | **`Recovers` broken** |
| MariaDB, five, as the script of that bug | the attempt | nothing | about 130 | timed out | **`Recovers` broken** |
| row store, five, as its control | the attempt | other controls | about 110 | in time | stopped there |

`outrun` ran once on each engine, at c933f687, and **failed on both**. Load was 61 and 268 for the row store, and 268 and 184 for MariaDB. Runs of `shrink` shared the cores in a part of each first trial, but not near its crash.
A build was ending on them as the row store's began. In brackets is the share of the primary's rate that the replicas' quota left, where the scenario aims at half.

| before the crash | limit | row store | MariaDB |
|---|--:|--:|--:|
| ten minutes of saturation | 1 s | **1.71 s** (40%) | **1.04 s** (24%) |
| 64 MB, just before | 10 s | **12.6 s** (30%) | 4.1 s (36%) |
| the same, 30 s before | 10 s | 9.7 s (31%) | 0.22 s (30%) |
| a pause of 2 s, just before | 10 s | 7.0 s (27%) | **11.7 s** (39%) |
| the same, 30 s before | 10 s | 0.88 s (36%) | 0.30 s (20%) |

Its [script](../tests/known-bugs/slow-replicas-delay-a-failover.py) then played the row store's second trial on the attempt, with nothing beside it, and gave **12.0 s**. Its control gave 0.83 s.

In each failure an election took milliseconds, and the wait was for a throttled store. **None is fixed, and no fix was tried.**

- *Saturation.* The store had the lease after 0.3 s and 0.07 s, and needed 0.7 s and 0.9 s more to take over. The row store, with 0.135 of a core, renewed nothing in that time, lost the lease, and paid 0.3 s for another. What it spent the time on is not known.
- *64 MB.* With 0.24 of a core, the gap is about 3 s of the processor's time. No pacing shortens a transaction that is chosen.
- *The pause.* No store was ready for 11.7 s. By reading, the primary is not paced for stores that are silent, so it builds the backlog at its full rate. Pacing for the first seconds of their silence would shorten that, at a cost to every cluster whose replicas' stores are both down.
