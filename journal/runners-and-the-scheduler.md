# Runners and the kernel's scheduler

**Problem.** MariaDB's searches held 17,000 to 17,900 payments a second, and failed at 19,700 and 20,700. A [comparison of members](comparison-and-the-tail.md) at least doubled the p99 there, and nobody knew why.

**Decision.** Six small changes, most of which keep a [runner](mariadb-runners.md) from losing its core while it holds rows. What is compared, and how fast, is unchanged.
**At 20,700 a second the p99 was lower in each of three pairs of runs, but under 10 ms in only one.** Those runs had 30 s, so they are no main number. 30,000 is still missed.

## What we saw

The traces are from crowded cores, where other programs used half of the machine or more.

- **Runners waited for a core while cores were idle.** In one traced second, with 3.3 of 16 cores idle, they were preempted over 2,100 times, and over 600 of those lasted more than 1 ms.
  The replicas' appliers, the client and other runners did most of it. Sessions never preempt, so one that woke on a busy core waited there, at worst for a tick of 4 ms.
- **We made that worse.** After 3 ms such a runner was replaced, and the queue went on by itself. A pool of 16 had grown to 62 and to 84 threads, which woke in turn.
- **Then the governor stopped them,** since they computed for too little of their time. That cost over a third: 7,127 a second, against 11,466 with the runners forced on.
- **A snapshot's hold stopped all commits for a round of the log.** Payments that met one waited 2.7 and 2.9 ms for their turn in two runs, against under 0.13 ms without a comparison.
- **The scan showed no sign of holding latches.** Beside it, the wait for the turn stayed at 40 to 60 µs. What grew were the waits for a runner and for the session's own thread.

So we take the scan's cost to be its CPU, on three members at once. As we remember Linux's source, it searches ever fewer cores for an idle one as the machine fills, and none above about 85%.
That would explain why three more cores cost so much, and why 14 runners once beat 16. We did not check it in this kernel.

## All of it together

Three members and the client shared 32 virtual cores of an AMD EPYC of family 25, and every payment was checked. The builds differ only in the server's library, and ran in this order.
Each had 30 s at 20,700 a second over 1,000 connections, with a pass due every 15 s. That read 183 to 228 MB, which is more than the default does. The closed loops had 2 s each, without a comparison.

| | Stolen, s | p50, ms | p99, ms | µs on the primary, and on a replica | Closed: one request | `CALL` | prepared | ORM |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | **27.8** | 797.7 | 1,447.9 | 764, 79 | 23,356 | 13,098 | 4,324 | 27,664 |
| After | 5.1 | 4.3 | 54.8 | 765, 61 | 26,307 | 15,015 | 5,006 | 33,528 |
| Before | 1.0 | 4.1 | 43.5 | 756, 76 | 27,174 | 14,802 | 4,668 | 34,675 |
| After | 1.4 | 2.9 | 14.6 | 767, 56 | 27,652 | 15,138 | 5,020 | 36,806 |
| Before | 0.7 | 3.2 | 17.3 | 760, 76 | 27,414 | 14,802 | 5,019 | 38,784 |
| After | 0.5 | 2.6 | **8.9** | 742, 55 | 28,680 | 16,008 | 5,071 | 38,671 |

**The host grew calmer as the sitting went on, which favours the later run of each pair.** Only the middle pair is free of that. The replicas' saving of a quarter is clear. Round trips and reads take no runner, and show no clear change.

## Each change by itself

Variants took turns on one cluster, for a second each. The commit "mariadb: add switches to measure what the kernel's scheduler does to the runners" has them, on a later base than was measured.
*Crowded* is a closed loop beside other work, with 4 s for each variant, and each line adds to the one above. *Alone* is 14,000 a second beside comparisons, with 10 s for each.
The host took five cores in two fifths of that sitting, so it says nothing about the p99. No change's own gain in the p99 is known.

| Change | Its own gain | Its price |
|---|---|---|
| A runner is replaced after 10 ms, not 3, and the last to sleep wakes first | Crowded: from 13,278 a second and 653 µs to 15,132 and 601. Alone: none shown | If all runners meet locks at once, other writes wait 10 ms, not 3 |
| A runner yields between rides, and while it polls | Crowded: to 15,579 and 553 µs. Alone: none shown | A system call a ride. A busy thread of another program may get the core |
| A replica gathers a job for up to 2 ms, after one of four write sets or more | Alone: from 108 µs on each replica to 96 | Under load a replica is up to 2 ms further behind |
| Only two runners poll | Alone: from 874 µs to 835, and a core more is idle. Crowded: from 15,472 to 15,895 | More wake-ups. The wait for a runner did not grow |
| A commit waits up to 2 ms for a hold to end | Alone, those that met a hold waited 103 µs for their turn, against 644 with no change at all | None, since a longer hold is waited out anyway |
| The governor counts only rides that sleep as waiting, and its bar is 45%, not 60% | With the first two changes, crowded: 8,733 a second with the old governor, and 14,230 with none. The new one was not timed there | A system call more at each end of a ride |

The governor still tells the two cases apart. With four runners on eight cores, its measure was 74 to 97% in memory, and 0 to 30% with a cache of 16 MB.

## What lost, or was not built

| | |
|---|---|
| Yielding also while spinning for a row or for the turn | Crowded: 14,824 against 15,579 |
| Appliers and scans that never preempt | No gain that we could tell |
| 12 or 13 runners; 20 | Crowded: 15,737 and 14,880, against 15,472 with 16 |
| Giving the runners half of the cores to themselves | 2 to 7% more in closed loops. With all other processes on the other half, the p99 at 10,000 a second rose from about 10 ms to 81 |
| Huge pages and larger caches for `malloc` | 505 µs against 507 |
| Reading each row once in place of twice | Not built. It needs a new function in each member's `mysql.func`, which an older library would lack |
| Pauses within a step | Not built. Wide rows would keep a snapshot all the time, where they now keep one for a ninth of it |

## A wrong guess, and what remains

We began with the undo log: a scan walks a hot row's old versions while it holds the page. Nothing that we measured pointed there, though those traces were at half the rate or less.

Once, on crowded cores with the trial's switches, the load fell 20 s behind and then caught up. It did not recur, and we do not know whether the shared disk or the code was the cause.

**The roofline** is as before: 20,700 is about three quarters of what 16 runners carry, and the machine is 72% busy. The profile is flat, and the library has about a fifth of the primary's time.

## A try to break it

Forcing the runners on bypasses the governor, so somebody who had not written this ran the defaults once, on 32 crowded cores, with a comparison every 2 s. A closed loop of 75 s met a freeze of the primary, a kill and a switchover.
Each of the first three primaries had run over 150,000 transactions on runners, and had replaced a runner 457 to 1,730 times. All 714,622 payments were there, `synod verify` agreed, and the longest gap was 653 ms.
