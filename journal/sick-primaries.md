# Sick primaries

[Faults that last](lasting-faults.md) has since changed the store's probes, and how waits add up.

**The problem.** A lease shows that the primary is alive. With 200 ms of delay on it, or starved of CPU, it renewed for as long as
the fault lasted, and every commit took 300 ms while two healthy members stood by. It should hand over within three lease periods.
But a failover closes every session, so overload, a stall, or a network that is slow for everybody must not cause one. Nothing may
slow the commit path, and an idle member has next to no CPU to spare ([idle-cost](idle-cost.md)).

The scenarios and their limits were committed before any of this was built. Figures from real processes are single runs at 3,000
payments a second with a lease of 1 s, **on a machine at a load average of 30 to 140**. Simulated times are exact.

## What is measured

Time is cut into tenths of a period, and each keeps the longest wait that overlapped it. A member's *usual* wait is the median of
the last twenty, and its *occasional* wait is the upper quartile. It is sick if its usual wait is at least 40 ms, and four times the
occasional wait of each member of a majority. The two percentiles differ on purpose: when all fall ill together, the others have
shown it before the first can be called sick.

Two other statistics were only reasoned about. A percentile over requests hides starvation, since no request is timed while the
process stands still. A mean over time makes 45 ms out of one stall of 300 ms.

| wait | who times it | cost while all is well |
|---|---|---|
| for each follower's answer and acceptance | the leader, at each heartbeat | a time stamp on each slice |
| for the log's disk | each log node | a comparison at each poll |
| for the CPU | the leader, by how late its heartbeat is; each store, by how late a sleep ends | ten wake-ups a second, and none while idle |
| for the store's disk | each store, by syncing one byte | four syncs a second, and none while idle |

The store's two probes never touch the engine. The engine's own latency would be better evidence of harm, but a long schema change
and overload raise it too, and would follow the primary wherever it went. The price is that an engine which is slow for a reason of
its own is not noticed until it is [stuck](keeping-the-lease.md). Nor is a busy neighbour that lets a sleeping thread wake on time.

## How to know that another would do better

Followers do not talk to each other, so a leader that waits for all of them cannot tell whose fault that is. Three rules were built,
and run in the simulator on three members.

| a slow leader hands over if | 200 ms of delay on it: new primary after | 200 ms on everybody | thin links for everybody |
|---|--:|---|---|
| a successor is ready | 1.51 s | **hands over** | **hands over** |
| the followers' pings to each other are quick | 1.82 s | stays | **hands over** |
| they are quick with as many bytes as the leader has in flight | 1.82 s | stays | stays |

We kept the last, and call it a rehearsal. It starts when the leader has been slow for half a period, so that the result is in soon
after it can be called sick. Pinging all the time would save those 0.3 s, and was not built: among five members it is 60 messages a
second for each follower, where the leader's 40 answers are already most of its 1% of a core.

The leader decides, because its handover is a planned switchover that refuses no commit. Followers could only depose it. A leader too
sick to hear its followers loses its majority anyway, and a store too sick to finish its commits finds that its renewals stop
counting two thirds of a period after it was asked.

## Results

Three members. The scenario judges the fourth period after the fault begins. Before, ten of the eleven primaries stayed, and the one
on the thin link lost its majority. None was named. Now each is replaced, is named with the right cause, and the rate is back.

| the primary has | median commit before, ms | now, ms | commits in each period, now |
|---|--:|--:|---|
| 200 ms of delay | 299 | 1.3 | 753, 770, 7677, 3292 |
| 400 ms of delay | 600 | 3.2 | 1127, 0, 0, 11066 |
| 10% loss | 6.8 | 5.0 | 1675, 4401, 3172, 3198 |
| 2 Mbit/s | 5.1 | 0.6 | 533, 2202, 6674, 3332 |
| a starved store | 320 | 3.1 | 413, 4391, 4428, 3249 |
| a starved log node | 1.8 | 7.0 | 2888, 3188, 3105, 3177 |
| both starved | 306 | 4.0 | 2101, 3978, 3155, 3174 |
| a slow log disk; a stuck one | 5.1; 3.5 | 2.9; 5.4 | no dip |
| a slow store disk; a stuck one | 1.2; 7.2 | 1.1; 0.8 | no dip |

400 ms is the closest. The leader decides after 1.4 s, its commits take 0.4 s to finish, and its release takes 0.4 s to arrive. The
new primary was in after 2.2 s, and then a thousand clients reconnected through the harness's relay. A bad disk on the primary costs
nothing at first, since two followers are a majority and no commit waits for the store's. It is replaced before its backlog fills.

Five members passed too, with 400 ms of delay, loss, a thin link, starvation and a stuck store disk.

No control caused a failover: `steady` for 100 s, unchanged; overload; and delay, a thin link, a starved store or a slow log disk on
everybody, on one follower, or on the primary with a follower down. The two thin-link controls failed at first (see below). An idle
cluster of five cost 0.48% of a core a member and 0.85% for the dearest, against 0.49% and 0.89% before. 15,000 of the simulator's
seeds with sickness passed, with 3,430 handovers. **Only the thin link has been run at the peak rate.**

## A link that is suddenly thin

At 15,000 payments a second both thin-link scenarios failed on a quiet machine: the primary was replaced but not named, and thin
links for everybody caused a failover. The link drops what exceeds its rate, so TCP backs off. A trace showed a follower that answered
every heartbeat and got no entry for a whole second. For that long nothing at the leader tells a thin link from a connection that is
stuck for good, and the leader resigned after half a period.

Now entries that are late while heartbeats are answered are a *stall*. It makes the link count as congested, and if a majority has it,
a rehearsal starts at once. The leader resigns, and names itself, when the stall has lasted half a period and the followers have shown
rounds of a quarter of that. Without that proof it waits for four periods. A leader that hears nothing resigns as soon as it did.

| in the simulator | before | now |
|---|---|---|
| everybody's link is suddenly thin | elections | none |
| the primary's carries heartbeats and no entries (three members) | replaced after 0.59 s, not named | after 0.82 s, named |

The 0.23 s are the price of asking the followers first. Leaving such a stall to the ordinary handover was only reasoned about: it would
take over two seconds, and part of them waiting for commits that cannot finish.

Two more things came to light. A member was named only while entries reached it, which behind a thin link they often do not, so now it
is enough that it answers. And the old primary has the highest log, so its successor spent 0.7 s trying to fetch unchosen entries over
that very link. A candidate now waits up to a twenty-fifth of a period for a majority without it.

With real processes, three clusters at a time on a machine at a load average of about 50, thin links for everybody caused no failover
in one run at 15,000 and four at 30,000. The sick primary was replaced and named in two runs at 15,000 and eleven at 30,000. One of
the eleven failed all the same, with 25,293 commits in its fourth period, two periods after the new primary was in.

**One failure is unexplained.** Before the change to elections, one run at 30,000 ended with a resignation after 1.6 s and nobody
named. Half a period without any answer would do that, whether heartbeats were dropped or the busy machine held the leader up. It did
not come back with tracing on. The old code also passed its one run of each scenario on the busy machine, so the simulator is the
better evidence for the fix. Six later runs at 30,000, one at a time on 8 cores at a load average of about 45, all passed.

## Not flapping

A member that has handed over counts as sick for 20 periods, whatever it measures, and twice as long after each relapse. It looks
well at once if it was sick only under a primary's load, as with too small a CPU quota. It does not count toward the majority that would do better about the same symptom, so
such a sickness moves the lease only until half the members are on probation. In the simulator, a sickness that always follows the
primary caused 9 handovers in the first ten minutes and 2 in the next among three members, and 14 and 4 among five.

A reviewer then found four more ways to go wrong. The first three are stories in the simulator, with its times.

| what happened | now |
|---|---|
| A member on probation counted toward no majority. So after a hiccup of 3 s on one primary of three, the next stayed sick for 15 to 20 s, and one whose entries did not arrive stopped payments for 5.5 s | It counts unless the symptom is the same, and always if payments have stopped. They hand over within three periods, and one |
| A sick leader spoils the comparison, so a follower with a slow disk was not called sick, and was chosen for its low number | A follower that waits as long as a sick member is chosen last |
| A preferred member that died whenever it led got the lease back 45 times in 300 periods | From its third trial on it must be fit for twice as long each time: 8 times |
| With 10% loss on real processes, the status named nobody while TCP backed off | A sick member stays named for three periods of silence |

Two remain. Among three members, a second primary with the *same* symptom still waits out the first one's probation, which is the price
of not flapping. And a leader that is sick of its own machine asks only for small pings, so it can hand over to a member whose link is thin
in the sending direction alone. That one's own rehearsal is then padded.

## A slow follower

With a follower whose syncs took 400 ms, a crash of the primary stopped writes for 11.1 and 12.0 s. The candidate gave up before the
promise was saved, and each new attempt gave that disk another promise to save. Now a voter says that its promise is on its way, and
the candidate waits. And a node with a slow disk saves its chosen point less often: that took two syncs in every period.

| each sync takes | before | now |
|---|--:|--:|
| 50 ms | 0.88, 0.89 s | 0.53, 0.51 s |
| 400 ms | 12.0, 11.1 s | 2.66, 2.72 s |

**Among three members that is not nothing, and cannot be.** The slow one is in every majority that is left, so its promise, the
epoch record and the first commit each wait for its disk. Among five nobody waits for it, and the gaps were 77 to 188 ms.

The logs of one such failover, of 2.72 s, account for all of it. The promise was in after 1.48 s, and the lease was granted after 1.88 s.

| syncs of 400 ms | for | could it go? |
|--:|---|---|
| 0.7 | the one under way | no |
| 1 | the entries that were queued behind it | only if the promise shared their sync |
| 2 | the promise, once in each copy of the state | one, in the same way |
| 1 | the epoch record | no |
| 2 | a commit, which finds the disk busy with the very first | no: any commit takes one or two while this disk is needed |

So two syncs are not Paxos's. Both would go if a promise were a record in the log's own file, which is a change of format and of recovery,
and **was not built**. Answering after the first copy gains nothing, since the epoch record would wait for the second. Leaving that out
would let one damaged file take back a promise.

That was the good case. A save of the chosen point took two syncs in every ten, and a promise that met one waited three syncs longer: at
50 ms, one failover took 603 ms and another 373. Now it is two in forty, or every ten periods at the least. That makes the bad case
rarer, and no shorter.

## On MariaDB

Three members on 8 cores, at a load average of 25 to 45, with 1,000 payments a second offered. Ten of the eleven sicknesses passed in one
run each, and so did `slow-follower` and the eight controls in which everybody or a follower is sick. With 10% loss the leader decided
after 3.5 s in one run, which failed, and in time in two more. Loss makes only some intervals slow, so their median is near the threshold.

At 2,000 a second, and a load average of 60 to 80, every primary was replaced but seven runs were not back to the rate in time. The load is
Zipf over 1,000 connections. After a stall all of them are busy at once, and in six of them the new primary then made only 950 to 1,700 a second.

**A store disk of 150 ms a sync is missed.** It counts only from 200 ms, on the belief that no commit waits for it. The stand-in lost nothing,
but MariaDB fell from 1,300 commits a second to between 160 and 390, in three runs of three, and stayed the primary. We suppose that InnoDB syncs
a file that it extends while it holds a latch, and did not check. A lower threshold would hand over in the middle of a table's rebuild, which keeps that
disk busy too. The probe needs evidence of harm beside it, we thought. It now [allows for the store's own traffic](lasting-faults.md#one-rule-as-far-as-it-goes) instead.

Overload caused no handover when each member had a core to itself either, with 584 runnable threads in the primary's server.

## What went wrong on the way

- **Thin links for everybody caused failover after failover**, by an older rule: a leader resigned when no entries had reached a
  majority for half a period. Now it goes on for up to four periods if entries have lately arrived late and heartbeats are still
  answered, and leaves the question to a rehearsal. The first version counted any such follower as live, and an existing script
  rightly failed. That left out a link whose very first slow slice takes over half a period, which has its own section above.
- **A rehearsal passed because it was young.** After half a second no round can have taken longer than half a second, which is four
  times better than a leader that waits two. It now has no result until four rounds are complete.
- **A starved store once took 5 s to replace.** Our best guess is that the busy machine had set off a rehearsal before the fault, and
  that the fault came in the pause after it. Only padded rehearsals pause now, since only they cost anything.
- **The harness failed a good handover.** Its relay had a listen backlog of 128 ([fault-test-changes](fault-test-changes.md)).

On idle 8-core virtual machines at 54a691c, `sick-primary` (11 cases) and `no-better-primary` (12) each passed in one run at `--rate 15000`.
At 209289f the same runs had each failed on the thin link.

## Preferred and barred members

These are in the membership, so that every leader knows them. They order the candidates, and let a leader hand over to a member that
is wanted more and has been fit for five periods. They never keep a member from standing. A bar that did would turn the loss of the
other stores into an outage, and an operator who wants that can stop the store. Health ranks above both: a barred member takes over
before a sick one. A preference is ignored while that member lags, because it would lengthen the failover.

Draining is a flag of its own, so that `fleet balance` can end it without forgetting a preference or lifting a deliberate bar.
`fleet drain` switches over first and sets the flag afterwards. Otherwise each leader would pick its own successor, knowing nothing of
how many primaries that machine has.
