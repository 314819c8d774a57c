# Runs of the scenarios

Every run is here, also those that failed or gave no verdict. No limit, timing or workload was changed.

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

In each failure an election took milliseconds, and the wait was for a throttled store. The next section has the runs after an attempt to mend them.

- *Saturation.* The store had the lease after 0.3 s and 0.07 s, and needed 0.7 s and 0.9 s more to take over. The row store, with 0.135 of a core, renewed nothing in that time, lost the lease, and paid 0.3 s for another. What it spent the time on is not known.
- *64 MB.* With 0.24 of a core, the gap is about 3 s of the processor's time. No pacing shortens a transaction that is chosen.
- *The pause.* No store was ready for 11.7 s. By reading, the primary is not paced for stores that are silent, so it builds the backlog at its full rate. Pacing for the first seconds of their silence would shorten that, at a cost to every cluster whose replicas' stores are both down.

## `outrun`, after an attempt

The same day and cores, with a load average of 53 to 118. [The attempt](bugs/slow-replicas-delay-a-failover.md) has two builds: in the second, a new primary begins with a turn to send, and not with one to wait.
The trials ran in parts, with `--upsets`. The two of saturation ran at the same time on the six cores. The run of c933f687 was being profiled, and the others had nothing beside them.

| engine | build | before the crash | limit | just before | 30 s before |
|---|---|---|--:|--:|--:|
| row store | c933f687 | 64 MB | 10 s | 9.7 s (34%) | 7.5 s (45%) |
| row store | first | 64 MB | 10 s | 8.4 s (34%) | 5.6 s (20%) |
| row store | first | a pause | 10 s | 2.7 s (19%) | 1.3 s (17%) |
| MariaDB | first | a pause | 10 s | 3.2 s (32%) | 0.19 s (18%) |
| row store | second | ten minutes of saturation | 1 s | 0.92 s (34%) | |
| MariaDB | second | ten minutes of saturation | 1 s | 0.49 s (38%) | |
| MariaDB | second | 64 MB | 10 s | 7.8 s (26%) | 0.12 s (25%) |
| row store | second | 64 MB | 10 s | 6.0 s (31%) | 4.0 s (23%) |

All held. The machine was less busy than for the failed runs, and c933f687 held too, with 0.32 of a core. With 0.24 it had taken 12.6 s, and that is what the attempt's row store had in every trial.

The scripts of both scenarios also ran once on the first build, beside builds on the 20 saturated cores. Neither reached a verdict, in 120 s for `outrun` and 150 s for `shrink`.

## `slow-follower`, `sick-primary` and `no-better-primary`

Three members, on 2027-01-05. Each run had six cores to itself, where [about eight](../docs/internals/testing.md#scenarios) are asked for. The machine's other 26 were overloaded, and its disk was shared.
The load average is the whole machine's, at the start and the end. Limits, timing and workloads are unchanged.

The rates are those of [earlier runs](sick-primaries.md#on-mariadb): 15,000 payments a second on the row store, and 1,000 on MariaDB. None ran at the default of 30,000.
"Mended" is c933f687 with the fixes for [slow followers](bugs/slow-follower-stalls-a-failover.md), [rebooting leaders](bugs/rebooting-member-wins-every-election.md) and
[void changes](bugs/void-change-delays-a-failover.md), except the last one, which times what waits behind a skip. "Final" has that too.

| scenario | engine, rate | build | load | result |
|---|---|---|---|---|
| `slow-follower` | row store, 15,000 | c933f687 | 55-145 | held: 0.43 and 0.39 s of 1, then 2.70 and 2.71 s of 3.4. A compiler shared the cores for the first 20 s |
| `slow-follower` | MariaDB, 1,000 | c933f687 | 209-188 | held: 0.39, 0.48, 2.68 and 2.66 s |
| `sick-primary` | row store, 15,000 | c933f687 | 145-209 | **failed** in 1 case of 16, `Delay400`: 13,370 commits in the fourth period, where 13,500 are needed |
| `sick-primary` | MariaDB, 1,000 | c933f687 | 188-312 | held in all 16 cases |
| `no-better-primary` | row store, 15,000 | c933f687 | about 320 | **no verdict:** the first case, `Delay200`, never reached the rate |
| `no-better-primary` | MariaDB, 1,000 | c933f687 | 330-116 | held in all 12 cases |
| `no-better-primary` | row store, 10,000 | mended | 146-178 | held in all 12 cases. The rate is lower because the run at 15,000 could not begin, so this says nothing of that rate |
| `slow-follower` | row store, 15,000 | mended | 178-180 | held: 0.46, 0.40, 3.10 and 2.81 s |
| `slow-follower` | MariaDB, 1,000 | mended | 180-179 | held: 0.54, 0.57, 2.69 and 3.12 s |
| `sick-primary` | row store, 15,000 | mended | 179-170 | **no verdict:** the first case, `Delay200`, never reached the rate |
| `slow-follower` | row store, 15,000 | final | 86-92 | **failed:** 0.43, 0.39, 2.71 and **4.18 s** |
| `sick-primary` | MariaDB, 1,000 | final | 92-115 | **failed** in `DeafToOne`, after four cases had held. It was stopped in the sixth, to free the cores for the next four runs |
| `slow-follower` | row store, 15,000 | c933f687 | 115-109 | held: 0.34, 0.42, 3.10 and 2.70 s |
| `slow-follower` | row store, 15,000 | final | 109-110 | held: 0.36, 0.39, 2.69 and 2.71 s |
| `slow-follower` | row store, 15,000 | c933f687 | 110-101 | held: 0.36, 0.36, 2.70 and 3.11 s |
| `slow-follower` | row store, 15,000 | final | 101-105 | held: 0.34, 0.34, 2.71 and 3.09 s |

**`slow-follower`.** The last four runs compare the two builds, and do not undo the failure. In it the promise took 2.6 s, which is about three syncs more than usual. That fits
[a save of the chosen point](lasting-faults.md#a-slow-follower-is-still-too-slow-at-times), which is a known cause, but those syncs were not traced. It is not fixed.

**`DeafToOne`.** Member 1 handed over to 3 in time. Member 2, which could not hear 1, stood 2 ms after 3 with a higher epoch, and won. It then named nobody as sick, and handed over to 3 two seconds later.
By reading, a successor that is still preparing grants a rival's probe, in code that the fixes did not touch. Commits kept their rate. It has [since been fixed](bugs/deaf-follower-outbids-the-successor.md).

**`Delay400`.** The successor had its lease 2.06 s after the fault, of the three allowed. The two cases with a delay send every link through the harness's relay, which shares the six cores.
Before any fault they made about 12,500 commits a second, and took 24 and 27 s to touch the rate. Cases without the relay took about 4 s, and made up to 29,000 after a stall.
So we think that these cores cannot carry 15,000 through the relay, and changed nothing. That was not shown by a run on more cores. **`sick-primary` has not passed on the row store.**

## With all of those fixes, and nothing else running

At f97f5b5e, with three members, one run of each. Three ran at a time, on separate cores and one disk: the row store's on 16, MariaDB's on 11, and `shrink` on 5. The load average was 5 to 47, all of it theirs.

| scenario | row store, 30,000 a second | MariaDB, 1,000 a second |
|---|---|---|
| `slow-follower` | held: 0.37 and 0.35 s of 1, then 2.70 and 2.71 s of 3.4 | **failed:** 0.35, 0.45, **3.88** and 2.66 s |
| `sick-primary` | held in all 16 cases | held in all 16 cases |
| `no-better-primary` | held in all 12 cases | held in all 12 cases |
| `shrink`, which has no rate | held | held |

The failure is about three syncs over the usual gap, like the one above, and was not traced either. `outrun` was not run, nor `shrink` with five members.
