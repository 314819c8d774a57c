# Crowded cores

**The problem.** On MariaDB, 2,000 busy connections on cores that other processes crowd made one primary after another lose its lease. Each failover
closed every session, and the clients that came back deposed the next. Primaries also handed over as "starved" to members on the very same cores.

All figures are single runs of 30 s, with three members, the load and six busy processes on three cores, **on a machine at a load average of 60 to 200**.

| with 2,000 connections | leases that ran out | terms ended as "stuck" | handovers |
|---|--:|--:|--:|
| before | 7 or more | 3 | 2 |
| a spare thread of the store renews while the cores are crowded | 4 | 0 | 0 |
| the same, with short time slices for that thread and the pipeline | 4 | 0 | 2 |
| **the log node renews for a store that it sees running** | 0 | 0 | 1 |

## Renewals

Up to 1,800 threads were runnable. The pipeline is one of them, and stood still for up to 12 s, for a core or for a lock whose holder had none.

We first guessed that a thread which only sleeps is always woken on time. It is not: ours was seen runnable for a whole second, even with a slice of 100 µs.
And the count of runnable threads, by which it decided, fell below 50 while all sessions queued for one lock. A higher priority takes a privilege.
A lower one for the sessions would give their cores to the neighbours, wherever the kernel does not group threads by service.

The log node is outside that crowd. If a renewal is late, it reads the store's line in `/proc` twice, and renews for a store that has 200 threads, is not stopped,
and has used CPU in between. A frozen or deadlocked store is therefore replaced as soon as before. **One that has that many threads, a stuck commit path and busy
readers now keeps its lease for 8 s,** which is still within 10 s. Safety never rested on the lease.

In a later run two leases still ran out, and one of those pipelines came back 8 s after that. We suppose that it had used up its cover. The 8 s now count from the last time
that the machine had 200 runnable threads, up to a minute in all. In that run a primary also handed over as [unreached](unreached-primaries.md), so a complaint no longer counts against a store that has lately needed cover.

The watchdog called a disk or the engine stuck after 5 s. While the pipeline itself keeps standing still, each part now gets six times as long.

**That is not always enough.** In the last run, at a load average of over 200, no lease ran out and nobody handed over, but one term still ended because its engine did not respond.

## Handovers

A primary was sick if it waited four times as long as the others. But on equally crowded cores it always does, since it has more to do, and a fair scheduler
favours whoever asks for little. So while the leader is starved, the followers' stores now show what they would get.

Our first probe worked for a quarter of the time, in short turns. That is less than a fair share beside two busy threads, so it saw nothing. It now works for 10 ms without
a break in every 100, and reports the share that it lost. A successor must lose under 40%, so it must have a core to spare. No ratio excuses more.

Two more runs handed over all the same. A rehearsal can begin for another symptom, before the stores take part, so it now starts anew when they do. And the probe ran only while the log grew,
so beside a primary that committed nothing, silence passed for a free core. Neither run was traced, so these causes come from reading.

The price is that a starved primary stays if its peers have no free core either, even if they are less crowded.

A probe's sync also seemed slow when its thread got no core, so no sync is timed just after an interval in which the probe was short of CPU.

## What was changed afterwards

Two of these choices broke other promises. The cover and the watchdog's allowance [let a stuck store keep its lease for a minute](bugs/stuck-crowded-store-keeps-its-lease.md), and now end in time for a failover.
The demand for a free core [kept starved primaries in place](bugs/starved-primary-stays-beside-busy-peers.md), and now holds only for a store with 200 threads.

With both changes, `crowded-overload` **failed** on MariaDB in its one run, on four cores of a very busy machine. No payment was lost. One primary handed over because its log's disk seemed slow, for which no free core is demanded.
The next one's lease ran out, although the longest gap was 2.3 s, which is well within the cover. That was not traced. Nobody was called unreached.

## Tracing it

We then watched each thread's wait for a core during the scenario, on three cores of a machine at a load average of 100 to 190. There were three causes, and each hid the next.

| build | runs | failovers in each | longest gap | payments a second |
|---|--:|---|--:|--:|
| before | 3 | 3, 3, 1 | 1.6 and 4.3 s, in two | 655 and 1,515, in two |
| the log node raises its priority, and blames no disk | 4 | 0, 1, 1, 1 | 5.7 to 10.5 s, and one never recovered | 914, in one |
| waiting sessions also stop spinning | 5 | none | 0.2 to 3.1 s | 1,696 to 2,896 |

**The log node was not outside the crowd.** That holds only where the kernel groups threads by session or service, and the harness starts everything in one. The node's loop waited for a core nine tenths of the time, and missed its heartbeats.
It now lowers its nice value by 15 while its store has 200 threads and something is late. Doing so always would be simpler, but a node [polls](busy-polling.md) at times, and would then starve whatever shares its core.
It takes root or `LimitNICE`. Without those, the grouping must do.

**A sync that waits for a core looks like a slow disk,** since it takes several threads in turn. Beside a crowd, a delay of up to 16 waits for a core now counts as one for the CPU, and so needs a successor with a free core. These two changes were not measured apart.

**The failovers had been hiding a livelock.** With the lease safe, one primary acknowledged nothing for two minutes, and another had 1,700 runnable threads. We first guessed at a storm of logins. A profile showed four fifths of the time in `Turn::try_take`.
A session that waited for its turn woke every 20 ms to see whether it had been killed, and then spun for 100 µs again. So 200 waiters took a whole core, the holder got almost none, and more sessions joined them.
A wait now spins once. After its first sleep, all waiters together wake at most 2,000 times a second. The price is that a `KILL` can take a second when 2,000 sessions wait.

**A second reading** found a further price. A wait also looks at its time limit only when it wakes, so `synod_wait(…, 100)` took 1.03 s beside 2,000 waiting sessions, and 0.11 s alone. A strong read's limit rested on the same wake-ups.
A wait with a limit now also wakes when that runs out, which costs one wake-up.
