# Readers share the gap between two commits

**The problem.** A client's snapshot must have an [exact position](mariadb-snapshots.md), so it is taken while nothing commits. It was taken under one mutex, which each commit needs twice.
So readers queued behind each other, and they and the committing thread woke each other in turn. With early commit, that thread holds the turn and a hot row while it sleeps.

| In the prototype of early commit, on a busy host | lone reads a second |
|---|--:|
| One mutex | 11,600 |
| No wait at all, and so no exact positions | 32,900 |
| **Readers share the gap** | 27,800 |

**The design.** A reader counts itself in, and then looks whether a commit is under way. A commit does the same the other way round, and waits for the readers that are in.
Each spins for up to 50 µs before it sleeps. A reader that has had to sleep goes before the next commit, so a stream of commits cannot starve it. Positions stay exact, which the gate now needs too.

The finished code has been run only on four overloaded cores, once, for 3 s. Strong point reads on 512 connections went from 9,200 to 12,200 a second, and from 151 to 130 µs of the server's CPU each.
On 64 they stayed at 18,000, as four cores seldom meet in a mutex. Updates beside them went from 1,300 to 1,900. Repeats there can differ by half, so this shows only that nothing collapsed.

**What a strong read costs now.** In a profile on those cores, 52% of the server's time was in the kernel, and two thirds of that in switching and waking threads. The server had 29%, and Synod's library 11%,
with no function above 1%. A strong read sleeps twice where a plain one sleeps once.

**What has not been tried properly.**

- One task wakes all the readers of a round before it begins the next. A version in which each reader wakes four others was lost in the noise of those cores, and is not in.
- The store, the log's client and the leader each allow one round at a time, so a read waits for one and a half.
- `BEGIN` waits for its transaction's one confirmation. It holds no lock yet, so that costs time and no throughput on hot rows. A commit could stand in for it, as it does for a one-shot request.

**A later review.** Readers on all members noted a counter with `synod_position()`, through backlogs and nine crashes. Each of 29,448 positions lay between the commit that it saw and the next, where the writer had learned those.
Readers cannot starve a commit: it waits only for those who are in the gap or asleep, and nobody goes to sleep unless a commit is under way. That was reasoned, and not measured. The unit test passed 200 times on crowded cores.
