# When a store keeps its lease, and when it lets go

**The problem.** A primary that cannot commit must lose the lease within a period, while overload, a 64 MiB transaction or a
300 ms stall must never cost it. A renewal has to mean "commits can get through", and nothing more.

**Who renews.** Only the last was built (04d2cd0).
- *A timer thread* proves nothing: it would renew for a store that is deadlocked.
- *The sessions' threads*, as part of a commit, prove the most, but an idle store has no commits, and an overloaded one makes
  the renewal queue behind a thousand sessions.
- *The pump*, on a thread that it shares with no SQL. It carries batches to the log, and takes the store's commit lock before
  each renewal. This costs a thread hop each way for a batch.

That leaves ways of being stuck that the pump survives: a disk that takes nothing, appends that vanish on their own
connection, SQL threads that are all blocked. We missed the last two at first (cafdbef). None can be told from overload within one
period, since RocksDB may rightly stall writes for seconds. So they end the lease after five periods, and at least 5 s.
**For these faults the gap is longer than the one period promised for a crash, a freeze or a cut.** A hung pump thread cost
796 ms, and a hung binlog fsync 5.07 s from when its queue was full (both with `strace -e inject`). A stuck disk has since come to count as
[sickness](sick-primaries.md), which is found sooner if the other members' disks are well.

A store also deposes itself when its log node has been silent for two and a half periods. Safety does not need that, but a
frozen node never says that the lease has ended, and clients would wait on their commits for ever.

**Gaps.** The longest time between two acknowledgements, in ms, with 30,000 transfers/s offered through the router, three runs each.
The code of a2ee829, on a shared machine at a load average of 60 to 160.

| the primary's | store | log node | both |
|---|---|---|---|
| killed | 52, 50, 81 | 44, 67, 50 | 64, 64, 55 |
| frozen for 2 s | 826, 835, 816 | 830, 760, 780 | 783, 770, 790 |
| frozen for 300 ms | | | 298, 300, 299, and no failover |
| sent SIGTERM | 12, 39, 26 | | |
| switched over | | | 27, 10, 18 |

The end-to-end tests, run twelve at a time through proxies on the same machine, showed worse: up to 123 ms for a switchover or a rolling
restart, and once 1,184 ms for a frozen log node. There a killed log node costs 820 to 940 ms, most likely because the proxy
goes on accepting connections, so that its peers cannot tell it from a frozen one.

**Pacing** ([since replaced](readiness.md)). A successor's backlog counts toward the gap, so the primary holds back while the best one's is older than an eighth of
a period. We measure that in time, not in transactions, whose sizes differ a millionfold; for the same reason a
store that is a whole period behind withdraws from elections by itself (6d50d28). Only a successor that is advancing and less than a
period behind is waited for, so a dead or rebuilding one slows nobody.

Pacing matters less than we expected. Applying a batch only makes it visible; the engine takes it later, from a backlog
of up to a sixteenth of the store's memory. With both replicas' stores stopped for 47 ms of every 50, a primary at 17,000 payments/s was held back once in nine seconds.
