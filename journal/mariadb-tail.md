# What MariaDB's slow payments waited for

[The first round of work](mariadb-speed.md) carried 30,000 uniform transfers a second, but at a p99 of 76 ms, and did no better than Galera
on hot rows. This is the second. Unless it says otherwise, a figure is one run of 2 to 10 s on 32 quiet cores, which also ran the replicas, the
log nodes and the client. Identical runs differ by a factor of two in p99, so only large differences count.

## Where it stands

**Uniform transfers beat the peers by more than was asked. The p99 at 30,000 a second is near its aim of 10 ms, and does not hold it. Hot rows are
1.3 times Galera's rate, where the aim was 1.5.** At 114de58, three runs of 10 s in an open loop had medians of 3.7, 3.4 and 3.1 ms, and a p99 of **14.1, 8.9 and 20.8 ms**.
The replicas were 227 to 352 transactions behind, which is about 10 ms. In an earlier sitting, while the host kept our cores waiting for 21 s in all, the same code had a p99 of 162 ms.

In one sitting, closed loop for 3 s, each at the best of the one to three counts of connections that were tried:

| payments a second | Synod | semi-sync | Galera | one unreplicated server | Synod's multiple | aim |
|---|--:|--:|--:|--:|---|---|
| uniform | 39,078 | 16,665 | 7,278 | 40,967 | 2.3 and 5.4 | 1.5 and 4 |
| Zipf | 7,394 | 3,189 | 5,765 | 22,985 | **1.28** | 1.5 |
| one hot account | 1,491 | 756 | 1,177 | 3,735 | **1.27** | 1.5 |
| double-entry Zipf | 4,464 | 2,148 | 3,290 | 10,484 | 1.36 | |

Synod made 37,907 on 1,000 connections. Semi-sync was still gaining at 512, the most that was tried, and its replicas needed up to 4.6 s to catch up. Galera syncs
only the primary's disk before it answers, and Synod a majority's.

## Finding out

A build that was not kept noted eight moments of each payment, and had a switch for each idea. At 30,000 a second over 1,000 connections,
as median and p99 in µs:

| | waits for a slot | statements | the log's round | waits for the committer | commit | is woken | the client's p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 23,331, 35,049 | 331, 5,542 | 4,742, 19,147 | 1,285, 18,880 | 8, 34 | 967, 10,901 | 784 |
| answers in one packet | 2, 2,737 | 248, 2,117 | 2,096, 9,227 | 312, 9,657 | 8, 40 | 210, 3,087 | 23.6 |
| and sessions do not preempt | 2, 207 | 238, 1,181 | 1,645, 5,446 | 224, 4,447 | 7, 29 | 153, 864 | 18.4 |
| and redo in small pieces | 2, 697 | 235, 1,552 | 1,486, 4,027 | 201, 4,344 | 7, 36 | 143, 821 | 9.9 |

The first line did not keep up, and its host was busy for part of that sitting. The last also had shorter time slices for the log's threads, which
showed no gain in other runs.

**Five packets for one request** (f74573f). Each OK took the kernel's whole TCP path, and woke the client. We had thought that a session's socket
could not be found, but the function behind the status variable `Compression` points into the structure that holds it. Corking it for the length of
a one-shot request took the primary from 528 to 409 µs of CPU a transfer, and one hot account from 726 to 824 a second. We had expected a seventh.

**Sessions displaced the threads that all wait for** (c9ec651). On 8 crowded cores, the committer's off-CPU stacks showed it runnable without a core, or
waiting for a session that was sequenced and not yet asleep. That session had just given its slot to the next, which probably took its core. Now the slot
goes first, and sessions run as `SCHED_BATCH`: the same share, no privilege needed, and no preemption when they wake.

**A second of redo at once** (5979e05). Listed by their times, the slow rounds lay a second apart: 0.40, 1.41, 2.43, 3.44, each of 13 to 17 ms. That is when
InnoDB writes its redo buffer, and the log's syncs share the disk. A buffer of 2 MiB is written whenever it is half full. The peers get
the same setting, in place of 64 MiB. They write at each commit, so it should not matter to them, and we did not compare.

These gained nothing that we could tell from the noise, and were left out:

| tried | p99, ms | beside |
|---|--:|--:|
| Huge pages for the buffer pool, touched in advance. It saves 4% of the CPU, and needs unsafe code | 20.9 | 23.6 |
| 16 slots, and a committer that polls | 31.5 | 20.9 |
| Replicas that wait 2 ms to merge more, and huge pages for `malloc` | 49.6 | 20.9 |
| Polling throughout. The median fell from 3.9 to 2.4 ms | 45.2 | 20.9 |
| No statistics, one purge thread, or all tables in one file that never grows | 22.0, 26.8, 24.7 | 18.4 |
| One purge thread with batches of 20 pages | 35.6 | 8.9 to 20.8 |
| Waking the purge every 40 ms, instead of each second | 17.4, 20.8 | 8.9 to 20.8 |
| `innodb_sync_spin_loops = 100` | 14.1, 9.9, 19.2 | 8.9 to 20.8 |

**What is left of the tail** is the round and the wait for the committer, at about 4 ms each. The committer slept for 1.2% of the time on what we take to be InnoDB's latches for the
rollback segment and the redo log, for up to 6 ms at once. The server has no symbols there, and we did not find who held them.

## Hot rows

A hot row changes once for each round, commit, wake-up and rest of the next transaction. The round was 840 of those 1,210 µs. Closed loop, transfers a second:

| | one hot account | Zipf, 64 connections |
|---|--:|--:|
| before | 726 | 4,417 |
| answers in one packet | 824 | 4,546 |
| and the log polls for rounds up to 2 ms apart | 1,133 | 4,654 |
| and polls even when they overlap, as does the committer | 1,512 | 6,583 |
| **as landed** (114de58) | 1,356 | 6,631 |
| locks released before the round, and no polling | 3,094 | 9,344 |

So [polling](busy-polling.md) is the gain, and it had never begun: one account's rounds were too far apart, and Zipf's overlapped. The window is now 1.5 ms.
To poll under any load would burn four cores for everybody, and a hint would have to reach the followers. Instead the primary sends **one batch at a time**
while rows are hot and its quickest round is under 1 ms. Rounds then no longer overlap, and every member starts to poll by the rule that it has. Rows are hot
if 8 of the last 128 transactions wrote a row that one of the 16 before had. On 20 cores with a shared disk, Zipf made 7,730 and 6,477 without polling, 9,388
and 8,559 with polling throughout, and 9,647 and 6,695 this way.

**A design that lost.** With one batch at a time, a cold transaction leaves at once, and the hot row's next writer then waits out that round. So we held the
batch for up to 400 µs, until that writer had come. On the same 20 cores, its variants made 9,624, 8,325, 4,557, 9,487 and 8,081: no gain for a second rule.

### Releasing locks before the round

The last line committed in InnoDB as soon as a transaction was sequenced, and held back only its answer. It took ten lines, and doubles the rate of one hot account.
It is not offered, even as an option, because those lines break two promises, and we found no way to mend them on an unpatched server:

- Readers would see what is not chosen. Every result, and every count of changed rows, would have to wait until the log had caught up with it. The server has no hook
  before it sends a statement's answer.
- InnoDB writes its redo whenever it likes, so the disk would keep what is not chosen. Preventing that means intercepting its system calls. And since a commit cannot be
  undone, a primary that is deposed with anything in flight would have to crash and recover, or else be rebuilt.
