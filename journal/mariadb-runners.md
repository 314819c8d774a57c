# Runners on MariaDB: a few polling threads run the transactions

**Problem.** With [reordering](mariadb-reordering.md), the hottest row allowed 37,000 payments a second, and the cluster made half of that while cores stood idle.
A trial gained almost half again, by having a dozen threads borrow each session's stack from its first write to its commit. But a dozen waits for locks stopped all of its writes, and it nearly doubled the CPU at a light load.

**Decision.** [The runners](../crates/engines/mariadb/provider/src/runners/mod.rs) are on by default from 16 cores up, but only while they pay. They gain 13 to 49% at full load, on each shape that commits in one request.
**The cluster held 16,000 a second for 60 s at a p99 of 5.2 and 5.0 ms. At 20,000 the p99 was 17.4 ms, so that aim is still missed,** and so is 30,000. No search was run. [Later work](runners-and-the-scheduler.md) changed the limit of 3 ms and the rule for stopping.

Unless it says otherwise, a figure is one run of 2 to 4 s, in a closed loop of 256 connections, with every payment checked. Three members and the client shared 32 virtual cores of an AMD EPYC of family 25.
Runs with and without runners took turns on one cluster. The host took at most 0.6 s of a short run, and 2.0 to 2.4 s where there is a star. The commit "mariadb: add switches to measure the runners" has the switches, on a later base than was measured.

## The gain and the price

| | a second, without | with | the primary's µs for each, without | with |
|---|--:|--:|--:|--:|
| **One request** | 19,068, 18,950 | 27,065, 25,748 | 927, 921 | 679, 700 |
| `--inserts-first` | 17,980 | 25,049 | 963 | 707 |
| Uniform | 18,393 | 25,940 | 806 | 668 |
| With foreign keys | 7,172, 7,284 | 10,262, 10,874 | 1,065, 1,073 | 1,277, 1,298 |
| All to one account | 7,664, 7,604 | 9,204, 9,359 | 892, 906 | 1,080, 1,094 |
| One `CALL`, 128 connections | 11,252, 10,936 | 13,706, 12,381* | 865, 881 | 1,052, 1,099* |
| One request, 32 connections | 11,436 | 11,460 | 675 | 811 |
| Prepared round trips, 128 connections | 3,998 | 4,194 | 1,407 | 1,379 |
| Round trips with `FOR UPDATE`, 128 connections | 1,823 | 1,880 | 2,027 | 1,962 |
| Four reads to each payment | 26,807 | 26,247 | 444 | 434 |
| Uniform over four million accounts, with a cache of 48 MB | 2,310, 2,694 | 2,796, 2,543 | 3,332, 1,711 | 2,264, 1,907 |
| All on 16 cores: one request; a `CALL`; uniform | 13,366; 10,317; 13,324 | 15,306; 12,335; 15,685 | 737; 770; 701 | 601; 712; 570 |
| All on 8 cores: one request; a `CALL` | 7,468; 6,439 | 7,714; 7,138 | 625; 635 | 592; 601 |

Round trips take no runner. Beside the reads, beyond the cache and on 8 cores, the runners stopped themselves, and carried 13 to 28% of these first seconds' payments. So the default starts none below 16 cores.

| Offered over 1,000 connections | p99 in ms, without | with | µs, without | with |
|---|--:|--:|--:|--:|
| 4,000, where the runners stop after the first burst | 3.9 | 3.9 | 688 | 721 |
| 10,000 | 7.7 | 4.9 | 676 | 761 |
| 10,000 on 16 cores | 5.4 | 4.3 | 654 | 760 |
| 16,000 for 60 s. The host took 0.9 and 1.2 s | | 5.2, 5.0 | | 752, 760 |
| 20,000 for 60 s. The host took 9.3 s | | 17.4 | | 778 |
| 22,000, for 9 and 4 s | | 35.4, 33.0 | | 737, 743 |

**The price** is up to a quarter more CPU for a payment, at a middling load or where one row is the bound. It also brings back the assembly that lends a thread, and uses it for whole statements.

**The roofline.** A payment keeps a runner for about 620 µs, so 16 runners allow 26,000 a second, and that is what they make. They compute for 80% of that time, which alone would allow 32,000.
Of 210 sampled switches away from a runner, 114 were no wait for a futex, and so probably preemptions. 22 were for the commit's turn, and 28 for the mutexes of metadata locks. With 20 runners a payment took 818 µs, and with 12 it took 509.
So on this shared machine more runners only get in each other's way. A primary with 32 cores to itself was not measured.

## What keeps it safe

| The danger | What is done |
|---|---|
| A session sleeps in a lane, for a permit or for its verdict | Its loan waits in a seat, and the runner goes on. Before our other waits, and before any write to its client, it returns to its own thread. Only short locks, such as the commit's turn, keep the runner |
| The server keeps a runner, for a lock, a disk or a large statement | A watcher looks each millisecond, and replaces a runner after 3 ms. It needs no list of the server's waits |
| Thousands do that | With 64 runners written off, nobody boards. A session that has queued for 3 ms goes on by itself in any case |
| A payment of round trips, or a reader with `FOR UPDATE` | A session rides only if its last locking transaction committed without a pause. That reads no SQL |
| A light load, crowded cores, or data beyond memory | One measure covers all three: the runners stop unless three are busy, and compute for 60% of their rides. After waits they rest, for up to 20 s. While they are stopped, none of their threads wakes |
| A signal for the lender, whose handler would run on the lent stack | The lender blocks all signals. `KILL` and a shutdown need none |
| A crash on a runner | The handler runs on the session's stack, and reports its statement |
| A thread ends while it is lent | Its own destructor first ends the loan |
| `errno`, the owners of mutexes and the server's checks of its stack | All go with the stack and the thread-local storage. Each start tries a loan out, and does without runners if that fails |
| An allocator with lists for each core, which rests on restartable sequences | There are no runners unless `malloc` is the C library's |

The server's binary imports none of `gettid`, `sched_getcpu` and `sigaltstack`. Its disassembly shows that it calls `syscall` for futexes, for `io_getevents`, and in three places for `gettid`: in `THD::store_globals`, which sets the process list's `TID`, and in two functions without a name. It asks for a thread's CPU time only in `my_getcputime`. As when [commits were lent](mariadb-speed.md), another release than 10.11.19 gets runners only on request.
The kernel charges a ride to the runner, so [a session whose CPU time is measured gets none](bugs/runners-and-cpu-times.md).

## The review

Somebody who had not written it read all of the code, and attacked it with three runners forced on, on eight crowded cores. The CPU time of `userstat` was all that a client could tell. Each run was made once.

| The attack | Transactions on runners | Result |
|---|--:|---|
| 120 statements at once behind a row, a locked table or `GET_LOCK`, half of them with TLS | 64 to 66 for each | 64 runners were written off. Twenty other writes took under 0.1 s meanwhile, and all 120 then succeeded |
| `KILL` of a query or a session every 5 ms, beside deadlocks and schema changes | 10,014 | The balances fitted the answers |
| `max_statement_time`; recursion to the stack's end; sequences; `LOAD DATA LOCAL` that stalls; clients that do not read; compression | 1,601 | The usual answers, and nobody else was held up |
| Each session's ID, user, variables, `TID` and `Memory_used`, and a statement in `performance_schema` | 4,214 | All were the session's own |
| The system tests of sessions, commits, hold-ups and stops. A temporary patch let round trips ride too, and closed the pool ten times a second | 27,581 | All 188 passed |
| The fault harness, seeds 1 to 4, with 54 faults and that patch | 102,468 | Every promise held |
| The outside check, seed 1, with 62 faults | 194,813 | Only B14 broke, at two known slow failovers: 2.88 s beside a slow follower, and 1.20 s for a successor's kill beside a restart |

## Options

| | one request | `CALL` | one account | foreign keys |
|---|--:|--:|--:|--:|
| **A sleeper in a lane wakes on a runner** | 27,065 | 12,381* | 9,359 | 10,874 |
| It returns to its own thread, which needs no timers | 26,349 | 11,396* | 7,938 | 8,170 |

Polling for 50 or 1,000 µs in place of 200, 20 permits, two spinning waiters and a longer spin for the turn all made 25,900 to 27,042. 12 runners made 24,262, and 20 made 24,912.
At 22,000 offered, 14 runners had a p99 of 15.5 ms against 33.0, in a single run that is worth repeating. Letting runners preempt other threads made it 54.2.

## Wrong guesses

- We expected runners to make the permits needless, as in the trial. But a sleeper now frees its runner, so only the permits limit how many reordered requests hold rows. With 64 of them the rate fell to 22,528.
- The runners first had to compute for 70% of their rides. Loads that gain much turned out to be at 70 to 81%, while those that gain little or nothing were at 36% or less.
- The first test of the limit on threads passed without that limit, because a runner that is late looks the same as one that is refused.

## The tail

Neither run at 16,000 had a second with a p99 over 9 ms, though each included the log's first scrub. Neither included a comparison of the members: one had it turned off, and in the other none fell due.
At 20,000 the two worst seconds, at 79 and 33 ms, were the first two of a comparison. No 7 ms passed without a commit then, so it slows the primary and does not stop it.
