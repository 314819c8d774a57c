# Measuring without fooling ourselves

## One search for every system

**The problem.** Until 401ae64 `make bench` did not measure the main number. It ran sysbench in a closed loop for 6 s on the
lighter payment, which gave 98,500/s where the main number was about 30,000. Each peer ran once and Synod three times, only
Synod's thread counts had been refined, the log alone was set against single puts to etcd, and the generated table had been
edited by hand. That table is in `docs/benchmarks.md` at that commit. [The method now](../docs/reference/benchmarks.md#the-main-number)
came from these choices, none of which was settled by a measurement:

- **One generator.** pgbench has an open loop, but its own Zipf, its own arrivals and no check, and a difference between clients
  would pass for one between servers. So `synod load` speaks PostgreSQL through `tokio-postgres`. The price is 28 more entries in
  `Cargo.lock`, and a hop between two tasks for each request, which only PostgreSQL pays. All systems get text and not
  prepared statements, so all parse every statement.
- **Ending early.** A rule such as "three bad seconds" could stop a run that would have passed. The rule used cannot: a run ends
  once more than a hundredth of all its payments are late. It counts the payments that were in time and not those that were late,
  because a stalled server acknowledges nothing, late or not.
- **Probes err upwards.** The full run can only lower the rate, so a probe that one stall has spoiled gets a second try. The result
  is a rate that did hold, and may be a step or two below the highest that could have.
- **A new cluster for each full run.** Dropping tables deletes files, which is itself a cause of stalls, and keeping them
  would give later runs more data than earlier ones.
- **Lines, not a document.** A result is one line with its own commit, machine and load average, so runs can be made in pieces
  and appended. The page is a function of those lines, and the lint checks that it still is.

The sections on sysbench and on thread counts below are about the old method.

## sysbench was the bottleneck

The first quiet run of the baseline (`a32bc37`) showed Zipf payments at 40,000/s with 128 threads,
14,000/s with 512 and 9,000/s with 1,024, at a p99 of 0.6 and 1.8 s. That looks like a lock convoy in
the store. But uniform payments, which hardly ever conflict, fell in the same way, and at 512 threads
so did some rows of PostgreSQL and MariaDB.

`perf` on the *client* put 34% of its time in `_Unwind_Find_FDE`, called from LuaJIT. Our reading:
each thread compiles for itself and registers unwind tables, and each abandoned trace searches all of
them under one lock. On one cluster (shared machine, one run each, Zipf, payments in each second):

| Threads | Compiler on | Compiler off |
|--:|---|---|
| 256 | 38,200 63,400 56,900 58,000 (p99 81 ms in the first) | 63,300 58,700 62,500 59,500 |
| 512 | 16,100 16,000 17,700 22,200 (p99 435-707 ms) | 65,900 69,600 72,500 69,400 (p99 29-34 ms) |

A warm-up would have had to last longer than the runs. So `bench/interpreted.lua` turned the compiler
off and loaded `transfer.lua` unchanged, for every system alike (`0e5b8c7`). Someone who uses plain
sysbench will see less than the server can do above about 128 threads.

## `synod load`

**Threads.** An open loop has one for each 500 requests a second, up to eight, for every system. With one for each 15,000,
the client [doubled the median](bad-seconds.md#the-clients-threads) on PostgreSQL.

**Pacing.** Tokio's timers tick in milliseconds, so payments would leave in bursts and late, and since
latency counts from when they were due, the generator's lateness would be charged to the server. We
use a `timerfd` for each thread, with sleeps of at least 100 µs (`crates/tools/load/src/drive/pace.rs`). The
other side was a one-line change, not kept. Idle 32-core virtual machine, `9ea7527`, three runs each:

| Offered | p50 with `timerfd` | p50 with Tokio's timer | Generator's CPU over 3 s |
|--:|---|---|---|
| 2,000/s | 1.43-1.48 ms | 2.16-2.23 ms | 0.9-1.0 s against 0.7 s |
| 30,000/s | 2.71-2.93 ms | 3.87-3.88 ms | 4.5-4.6 s against 2.9 s |

The precise timer removes 0.7 to 1.1 ms of error and costs more wake-ups. Against a server that only
answers OK (shared machine, two runs) it held 150,000/s over 1,000 connections with a p50 of 0.6-0.9
ms, using about five cores, two thirds of that in the kernel. Earlier, with the machine's load average
near 100, it reached only 85,000-141,000/s: give it cores of its own.

**Lost answers.** We considered asking for `synod_txn_id()` before each payment and looking it up
afterwards, and did not build it: it adds a statement to every payment and works only on Synod.
Instead a payment is retried under the same primary key, and 1062 means that it had committed. A 1062
for a payment that had only ever been *refused* fails the check.

**Memory.** A payment is a function of the seed and its number, so the run keeps two bits for each
(14 MB for 30 minutes at 30,000/s) and can still compare every row byte for byte. A backlog is a count.
Payments never sent are entered in the histogram with the time they had waited; leaving them out would
make overload look fast.

## Choosing thread counts

Reporting the best of several short trials would report luck, so the best count is run again and only
that run counts. It shows: the baseline's hot row had a p99 of 7 ms in all three trials that chose it,
and of 12 ms in all three longer runs.
