# PostgreSQL over 1,000 connections

## The problem

Synod [held only 2,090 payments a second](postgres-speed.md#the-main-number) at a p99 of 10 ms, though a closed loop made 9,400. The goal is 12,000, and 20,000 with one function call for each payment.
**Neither goal has been shown.** No search was run after these changes.

All figures are **single runs of 2 or 3 s** on 32 virtual cores of an AMD EPYC of family 25, with three members and the client, unless the text says otherwise. They show where to look, and are not results.
"Stolen" is the processor time that the host took during 2 s of the run. It decided more than most of our changes did, so compare only rows in which it is alike.

## Where a payment's time goes

A preloaded library timed the stages of each request. It is `bench/trace` in the commit "put trials of pacing and polling behind switches". These are means in µs, before any change:

| 3,000 a second | p50, ms | turn and parsing | running | waiting for locks | commit to answer | page faults | stolen, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 32 connections | 3.1 | 53 | 501 | 25 | 2,174 | 3.6 | 0.6 |
| 1,000 connections | 6.0 | 70 | 645 | 165 | 3,160 | 14.9 | 1.4 |
| 32, without turns | 3.3 | 50 | 470 | 26 | 1,900 | 4.2 | 0.2 |
| 1,000, without turns | 4.9 | 51 | 561 | 97 | 1,985 | 14.0 | 0.3 |

**Our wrong guesses** were the turns, a scan of all slots in each round, and the server's array of processes. Turns cost nothing at this rate, and snapshots were under 1% of the profile.
Nor does a payment cost 1,200 µs of CPU. The same cluster used 1,221 µs at 3,000 a second and 656 at 8,000, so much of it does not grow with the rate. The profile showed a new cluster's first comparison of members,
and evenly spaced payments at that rate probably make the log [poll](busy-polling.md).

### The client was waiting for a core

With 1,000 connections the stages add up to 2 ms less than the median. That time was in the client, whose one thread spent 59% of a run at 5,000 a second in the run queue, on a machine that was mostly idle.
The kernel of these virtual machines packs light tasks onto few cores, and a session that runs five times a second is light. So we suppose that it ran on the core that had woken it. At 8,000 a second the gap was gone.

| Remedy | Result |
|---|---|
| Each idle session is tied to a core of its own choice | The client waited 14% of the time, and p50 fell from 6.4 to 3.0 ms |
| `synod load --threads 8` | On five crowded cores at 2,500 a second, p50 fell from 12.6 to 3.9 ms, and from 4.9 to 2.9 |

We kept neither. The first would stop an ordinary kernel from finding an idle core. The second changes the method, and was [adopted later](bad-seconds.md#the-clients-threads).
**With one thread, a rate of 3,000 to 6,000 can fail there while a higher one holds,** and a search that has to descend through those rates finds too little.

## The roofline

The busiest account is in 18.6% of the payments, and is locked first. So the rate is at most 1 / (0.186 × the time from one holder to the next).
A payment that runs for 400 µs, most of them with that row, allows about 15,000 a second. Every fault, cache miss and wake-up inside the transaction lowers that.

| Closed loop, 1,000 connections | a second | running, µs | faults | stolen, s |
|---|--:|--:|--:|--:|
| As it was | 7,093 | 763 | 12.3 | 4.5 |
| Spinning for locks alone | 8,303 | 710 | 12.1 | 9.7 |
| Huge pages alone | 8,900 | 604 | 3.2 | 8.1 |
| Both | 10,287 | 569 | 3.1 | 9.3 |
| Both, and part of the server's code on a huge page | 10,261 | 548 | 3.1 | 11.8 |
| The same with a larger threshold for trimming the heap, on a quiet host | 14,797 | 421 | 2.9 | 0.04 |

Those were prototypes. In a second sitting, the code that we kept made 13,513 with spinning and 11,983 without, with 0.3 and 0.2 s stolen. So it is near that roofline. What is left is the server's own planning and executing.

**Huge pages.** Each session has its own page tables. A thousand other payments pass between two of its own, so the ends of the tables, of the indexes and of the WAL are on pages that it has never touched.
The server's `huge_pages` needs a pool that root has reserved, and transparent ones are usually off for shared memory. `MADV_COLLAPSE` needs neither.
Collapsing all of the buffers took 2.5 s for each GiB of fresh memory, and takes that memory at once. So a thread keeps 32 MiB ahead of the buffers in use. An idle server pays that, and 14 MiB for the ring of recent commits.
With that ring included, a payment took 0.3 faults in a run of 60 s.

**Spinning.** A waiter stays awake for 1 ms for a row, and for 30 µs for a page. The two were not measured apart on a quiet host. At saturation that cost 200 to 280 µs of CPU for a payment. At 8,000 a second it neither cost nor gained anything.
Spinners yield their cores, and are fewer than half of them.

**Prefetching.** A session that has not run for 256 turns loads its heap into the cache before it takes any lock. That takes about 50 µs, and shortened the transaction from 403 to 373 µs at 8,000 a second.
With one function call, the closed loop went from 14,589 to 16,541, with 6.0 and 5.6 s stolen. For plain SQL, no pair of closed loops had a like host.

### Open loop

With the prototypes, 8,000 a second had a p99 of 7.7, 10.6 and 10.2 ms on a quiet host. In the second sitting we offered 11,000 for 60 s. Its best seconds had a p99 of 7 to 9 ms, but the host took 142 s, and the whole run had one of 1,223 ms.

## Confirmations

A round took 0.85 ms with 64 readers. The store woke each of a round's sessions itself before it began the next, and all three log nodes slept between any two messages.

| pgbench's point reads a second, 64 clients | the log sleeps | it polls |
|---|--:|--:|
| The store wakes all sessions | 45,459 | 44,129 |
| It wakes three, and each of them three more | 49,208 | **63,625** |

Neither gains much without the other, perhaps because rounds become quick enough to be polled for only with the relay. The host's share was not recorded. In all four, the rounds already ran as one task, which was not measured by itself.
A log node polls while confirmations come at most 750 µs apart, on any engine. That takes a core on each member. If all three sessions of a step die or freeze, the rest wake after 100 ms.

**On five crowded cores the relay lost.** With polling it was 26 to 35% slower in each of four alternating pairs. Polling alone was ahead in two pairs of four, and behind in the others by 20 and 42%.
So a store relays only if it has 16 cores. That limit is a guess between the two sizes that we tried.

## What did not help, or could not be shown to

| Trial | Result |
|---|---|
| Feeding a standby only every 5 ms, so that it syncs less | A commit still waited 1.9 ms at 5,000 a second. On a crowded machine a replica used 155 to 215 µs for a payment, against 182 to 200. Reverted |
| Writing the new ends of growing tables back every 100 ms | It kept them clean, where 22 MB had gathered in 16 s. But our kernel waits ten minutes before it writes, so no run met the burst. Reverted. It may matter with the usual 30 s |
| Polling in the tap and in the intake | A lone commit spends 596 µs on the log, of which the sync is 314, and only 124 lie outside the store's pipeline. The trials differed by less than the disk did |
| Polling in the store for a confirmation | 65,383 reads against 63,625. One client made 2,529 against 1,748, but lost on crowded cores |
| Sessions that spin for a confirmation | 58,696 against 63,625 |
| `wal_init_zero = off`, and batches 600 µs apart | The host took too much to tell |

**The round of a commit is no shorter than it was.** Under load it takes 1.9 ms, of which a sync is 0.4 and the store's pipeline sees 1.4. The rest is a chain of ten wake-ups, which is the next thing to trace.

## One search

At df44124e `bench/run --rows main` found only **2,540** a second, on a quiet host. Probes held 9,970, and the closed loop made 16,065 on 64 connections, at a p99 of 9.4 ms.

| Full run at | 9,970 | 9,490 | 8,610 | 7,440 | 6,120 | 4,790 | 3,580 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Stopped after, s | 18 | 15 | 28 | 15 | 4 | 5 | 15 |
| p50, ms | 3.2 | 3.3 | 3.0 | 3.2 | 6.3 | 6.0 | 4.8 |
| p99, ms | 20 | 30 | 17 | 16 | 29 | 21 | 14 |

So the high rates are lost to the tail, and the search then descends through those at which the median doubles.
