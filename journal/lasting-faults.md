# Faults that last

**Decided on 2027-01-05, and it holds:** a primary is judged by all its waits together, less what its own work explains. The simulator
demands progress beside a minority whose faults never end.

[Sick primaries](sick-primaries.md) has the rule that this amends. Figures from real processes are from six cores of a machine that others kept
at a load average of 40 to 130.

## The problem

The scenario `sick-primary` passed, and yet primaries that were sick in slightly other ways stayed. We added those ways to it first.

| the primary | row store, 3,000 a second | MariaDB, 1,000 a second |
|---|---|---|
| shares a core with 32 busy threads | stayed, with commits of 99 ms | stayed, and fell to 116 a second |
| has a store disk of 150 ms a sync | stayed, unharmed | stayed, at 300 a second |
| hears nothing from one follower | stayed | stayed |
| loses a tenth of its packets | was replaced | stayed, and both followers were called sick |

The simulator could not see any of it. It asked for progress only once the minority was cut off entirely, and a member that is gone holds no lease.
Its seeds from 3 x 10^11 on now leave a minority slow, lossy, half deaf or forever restarting. Commits may never stop for three periods,
and once the lease has had ten to settle, they must flow for half of the time. 19 of the first 1,000 seeds failed.

## One rule, as far as it goes

We looked for a rule with no probes at all: hand over when commits are slow. But overload and a long statement make them slow too, and only a
failover would show that the next primary is no better. So the probes stay, and two things became uniform.

- **All waits count together.** The leader times its wait for a majority as it times its CPU and its disks, and an interval is slow if any of them was.
- **A wait counts as far as the member's own work does not explain it.** The log already allowed for the bytes in flight. The store now allows for the CPU
  that it gets and the bytes that it moves. That replaced the core's fixed allowance for the store's disk, so one threshold serves all symptoms.

No detector became needless. The one for entries that stop arriving acts within a period, which no median can.

### The CPU

Our first guess was that one nap in 100 ms was too few, and that adding up the lateness of ten would do. It gave 10 to 45 ms beside 32 busy threads, since
a fair scheduler lets a thread that asks for nothing go first. A thread has to work to learn what a working thread gets. This is the median time lost
in 100 ms, on one core:

| busy threads | 2 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|
| naps only | 4 | 10 | 18 | 16 |
| works a twentieth of the time | 11 | 33 | 49 | 78 |
| works a tenth | 17 | 54 | 75 | 89 |

A tenth of a core is too dear to spend always. So the probe works for a quarter of its last wait, which is next to nothing on a quiet machine.
The kernel's count of the commit thread's time in the run queue was only reasoned about. A replica's thread asks for less, so it would look better on
a machine that is no better.

A store that gets half of its cores is never called starved. The price of the keener probe is that followers on busy cores now show waits of 20 to 80 ms.
They are then not four times better than a primary with a mild sickness, and it stays.

### Loss

The median was keen enough. Even at 200 payments a second, both links were slow in more than half of the intervals after about 1.5 s. But whenever TCP backed
off for half a period, the leader took the follower for down and erased its record. And a rehearsal that had not led to a handover in three periods
paused for six. So we did not need TCP's own count of retransmissions, which we had planned to read.

### A follower that the primary cannot hear

This is no wait, since the other follower makes a majority, so it needed a mechanism of its own. The heartbeat names the unheard voter, and the others ping
it. If one of them reaches it for a period and a half, the leader hands over, unless the operator wants that member less.
A follower whose probes reach the leader is the deaf one itself, and causes no failover. Over TCP a cut in one direction soon stops both, so there the
primary hands over for either.

## What the seeds found

| seed, less 3 x 10^11 | what happened | fix |
|---|---|---|
| the first runs | A sick leader that had lost touch with a follower never heard from a majority that would do better | A voter counts if a better follower reaches it |
| | A leader that kept rebooting stood before its lease had run out at the others, and won each time | Its survey ends its lease |
| | The simulated store did not report a freeze, as the real one does | It does |
| 4153 | The store and the network each held commits up for less than half of the time | All waits count together |
| 5428 | A follower that kept restarting never had a bad record, so the leader seemed to have a quick majority | The leader times the majority itself |
| 6727 | A short pause ended a longer one for some events only, which no machine does | The simulator leaves that pause out |
| 7328 | One follower's probes excused a leader that had lost touch with two | They excuse it only for one |
| 10060 | A stall of 400 ms overlaps five intervals, and was counted in four | It counts in five |
| 15899, 16388 | The store released the lease before a heartbeat had named the leader as sick, so its successor fetched over the thin link | It is named at once |

Those came from about 17,000 seeds, each stretch on the code as mended until then. 5,000 fresh ones passed at the end.

The other seeds were said to fail about once in 100,000. Those failures are [traced and mended](bugs-log-node.md), and we could find no more: 320,000 fresh seeds passed
on three builds along the way, and 38,000 of the special kinds on the last but one.

## Real processes

Seconds from the fault until the new primary took writes, over all runs of two late builds. The row store had 3,000 payments a second, and three members or five.
MariaDB had 500 or 1,000, and three.

| the primary | row store | MariaDB |
|---|---|---|
| loses a tenth of its packets, both ways | 1.2 to 1.4, in 5 runs | 1.4 to 1.9, in 4 |
| loses a tenth of those that it sends | 1.2 to 1.5, in 5 | 1.5 to 2.6, in 4 |
| hears nothing from one follower | 2.1 to 2.2, in 5 | 2.1, in 4 |
| runs for 5 ms in every 100 | 1.2 to 1.4, in 5 | 1.2 to 1.7, in 4 |
| shares a core with 32 busy threads | 1.4 to 1.6 in 6; 2.3 and **3.4** with five members | 1.1 to 1.4, in 7 |
| has a store disk of 150 ms a sync | 1.3 to 1.9, in 5 | 1.1 to 1.8 in 7, and **never** in one |
| each of the ten older sicknesses, once | 1.0 to 2.3 | 1.0 to 2.1 |

We suppose that the followers' own waits for the busy cores caused the two misses, but neither run was traced. Six more runs failed although the primary was
replaced in time, since the rate was not back in the fourth period: three with busy threads, and three with the slow disk while four clusters shared the cores.
**None of this has been run on a quiet machine, or at the peak rate.**

`steady` passed for 240 s on the row store and 200 s on MariaDB. `overload` passed on both, also with each member on one core of its own. So did loss, busy threads and the
slow disk on everybody and on one follower. `no-better-primary` passed on the row store, and in one of two runs on MariaDB. There a store that runs for 20 ms in
every 320 lost its lease in 3 trials of 15, and in 2 of 13 before these changes. None of those was a handover: on busy cores the store missed its renewals.

## A slow follower is still too slow at times

Promise 19b allows six syncs and a period, which is 3.4 s at 400 ms a sync. The scenario crashes the primary at one moment, and passes with 2.7 s on both engines.
At six moments the row store took 2.5, 2.6, 2.7, 3.35, **3.7 and 3.8 s**. The slow ones met a save of the chosen point, which comes every ten periods and takes three syncs.

When the follower's log and store took turns on one such disk, as under a cap on its operations, four failovers took 5.3 to 7.8 s. Some of that was our own probe, which always had
a sync under way. It now starts none while there is no primary, and they took 4.5 to 5.3 s. Both were measured with a change to the harness that was not kept.

The rest needs promises and saves to share the log's own syncs, which changes the format and recovery. That **was not built**.
