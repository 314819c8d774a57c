# One round of the log: fewer wake-ups, or none

**Problem.** A lone transaction took twice its floor of one sync and two round trips. A row that stays locked until its
commit is chosen can change once a round, so this is the limit of every hot row on MariaDB, and of `FOR UPDATE` on the row
store. From the append to the news that it is chosen, six threads are woken in turn: the leader's loop, a follower's loop, its
disk thread, its loop again, the leader's loop again, and the store's pipeline.

## What each design could reach at best

Before touching the node we wrote its skeleton: a leader, two followers and a client that pass eight bytes over loopback and
sync 400, with no TLS, no checksums and no Paxos. It was 35 lines, and was not kept. An idle 8-core virtual machine, two runs,
medians in µs. A sync took 93 and a round trip 58, so the floor was 209 and the aim 313.

| | through the page cache | `O_DIRECT` and `O_DSYNC` |
|---|--:|--:|
| as the node is: a disk thread, which wakes the loop | 354, 334 | 332, 346 |
| the disk thread sends the acknowledgement itself | 311, 313 | 306, 314 |
| followers sync on the loop thread | 312, 305 | 298, 327 |
| the same, and the leader does not write at all | 291, 307 | 280, 298 |
| **as the node is, but loops poll and never sleep** | 222, 235 | 216, 213 |
| polling, and followers sync on the loop thread | 194, 192 | 200, 194 |

The real node took 410 and 438, which is 80 more than its skeleton. So **no design that sleeps could meet the aim**: the best of
them reach it only with nothing to do. That spared us the two rewrites that I had expected to make. Syncing on the loop thread would
have let a stuck disk stop heartbeats, and sending from the disk thread would have put the core behind a lock. Shared memory between
a store and its log node was not built either. The time is in waking the reader, which a futex does no faster than a socket.

## Polling

The real node, with polling forced on, in the same place:

| who polls | median, µs |
|---|--:|
| nobody | 434, 402 |
| the loops | 296, 325 |
| and the store's pipeline | 280, 296 |
| and the disk threads | 271, 259 |
| the same, each yielding its core between polls | 246, 264 |

Yielding costs nothing, and it is what makes polling bearable where cores are few.

**When to poll** is the real decision, since it takes two cores on a follower and three on the primary's machine.

| rule | what goes wrong |
|---|---|
| For a while after any event | A steady few thousand commits a second would burn those cores, for a tenth of a millisecond that nobody notices |
| While batches are small | The same, up to tens of thousands a second |
| The engine says when a lock has waiters | The hint must travel to the followers, and every engine must supply it |
| **While rounds come quickly and one at a time** | A client that sends like a metronome, 1,000 to 3,000 times a second, is mistaken for one that waits |

Only the last was built (0347dcd). Each thread decides from what it sees: a round counts for polling if it begins within a
millisecond of the one before and overlaps none, and against it otherwise. Commits that arrive at random were polled for in under
2% of rounds at each of six rates from 10 to 30,000 a second, in a test of the rule. At 30,000 payments a second the log node's CPU was 20 to 21 µs a payment
before and after. An idle member has no rounds, so it never polls.

## Result

32 quiet cores, alternately, three runs each. `synod load-log --in-flight 1` measures the floor in the same run.

| | 9bb830b | ab8956c, with polling |
|---|--:|--:|
| one round, median ms | 0.64, 0.68, 0.65 | 0.41, 0.34, 0.40 |
| as a multiple of that run's floor | 2.06, 1.83, 1.70 | **1.27, 1.00, 1.18** |
| one SQL client, payments a second | 915, 1,028, 1,107 | 1,421, 1,551, 1,448 |

The floor is that of threads that sleep, which is why a round can come so close to it.

**What it does not help.** A hot row among unrelated commits: their rounds overlap, so nobody polls. Nor members that are
milliseconds apart, where there is little to gain. [For MariaDB](mariadb-tail.md#hot-rows) the primary now keeps such rounds from overlapping.
The window then grew to 1.5 ms, and a round against polling now counts double, so that random commits are still not polled for.

**Under a CPU quota it did harm.** Yielding helps only when another thread wants the core. Under a quota the poller uses the
quota up, and the kernel stops the whole member for the rest of its 100 ms. We gave each member one core's quota, and ran one SQL
client for 8 s, with the folders in memory, on a busy machine:

| | payments a second | slowest, ms | runs in which a [sick primary](sick-primaries.md) handed over |
|---|--:|--:|--:|
| polling | 3,763, 2,018, 2,060 | 59, 69, 69 | 2 of 3 |
| none | 1,543, 1,593, 1,700 | 15, 12, 10 | 0 of 3 |

So a process that may use fewer than four cores does not poll. It looks once, because reading the quota takes a lock in the kernel. A
quota that is lowered later needs a restart, and one of four cores that several members share is not noticed.

**A wrong guess.** I thought that a shallower pipeline would save the log node's CPU under load. Two batches in flight instead
of four saved 0.6 µs of 20. With one, every round looks like a lone one, so everybody polled, and p99 went from 5 to 53 ms on eight cores.
