# A round for each transaction, batches, or pipelined batches

All three were built behind a switch (81f95d2, removed in 7f5667c). "Depth" is the number of batches on their way at once;
a batch is whatever was sequenced while the pipeline was full, so there is no timer and no size to tune.

Measured on one idle 8-core virtual machine that held three members and the client: `transfer.lua`, Zipf, one round trip,
256 connections, 100,000 accounts, TLS, three alternating runs of 4 s. The 2 ms come from a relay in user space on each link
between log nodes, since the kernel has no netem. CPU is for all six processes.

| | loopback: commits/s | p50 ms | CPU µs | 2 ms between members: commits/s | p50 ms | CPU µs |
|---|--:|--:|--:|--:|--:|--:|
| a round for each | 2,349-2,607 | 98-109 | 568-663 | 411-420 | 612-623 | 678-769 |
| batches, depth 1 | **85,077-93,105** | 2.3-2.6 | 44-48 | 42,582-45,206 | 5.5-5.8 | 38-46 |
| pipelined, depth 2 | 81,944-87,803 | 2.5-2.7 | 48-51 | 44,899-48,742 | 5.2-5.6 | 45-52 |
| pipelined, depth 4 | 78,035-87,649 | 2.5-2.8 | 49-54 | 50,915-52,025 | 4.7-4.8 | 51-53 |
| pipelined, depth 16 | 72,102-79,204 | 2.9-3.2 | 53-57 | **55,256-56,034** | 4.3-4.4 | 56-60 |

**Batching is nearly everything**: 35 times on loopback, 100 times at 2 ms, where a round for each transaction is capped by
the round trip at 500/s whatever the hardware.

**Pipelining is a trade, not a gain.** I expected it to win everywhere. Where the cores are the limit it *loses* 6% at depth 4,
because smaller batches mean more system calls and fsyncs for each commit. Where the wait is the limit it wins 16% at depth 4
and 25% at depth 16: a commit no longer waits out the round before its own. The same holds for few clients: with 16
connections, on the shared 32-core machine, depth 1 gave 4,967-6,542/s and depth 4 gave 7,350-8,052/s.

**Depth 4 stayed, at first.** It is within about a tenth of the best in all three settings. But that judged by throughput,
and the main job is judged by p99. On three separate 8-core machines 2 ms apart, with 30,000 double-entry payments a
second in open loop (eba19f5 with the constant changed, three alternating runs of 6 s):

| depth | p50 ms | p99 ms |
|--:|--:|--:|
| 4 | 4.0, 4.1, 4.2 | 7.6, 7.5, 8.4 |
| 8 | 3.5, 3.6, 3.6 | 6.8, 7.2, 6.6 |
| 32 | 3.3, 3.2, 3.1 | 6.3, 8.0, 5.6 |

An idle commit takes 2.7 ms there, so depth 4 spends 1.3 ms of every commit waiting for a turn.

**So the depth follows the distance**: one batch for each 150 µs of the quickest round that the primary has seen, from 4 to
16. The *quickest*, because a mean grows when the cores are busy, which is just when more batches hurt.

A first attempt on the shared machine, at a load average of 170, ranked the depths differently in each of three rounds
(19,308 to 33,876/s) and was thrown away.

**Later the depth gave way to an interval.** Under a heavy load, a limit on the batches in flight makes them leave in bunches. One now leaves
every 300 µs: see [the main number](main-number.md). We have not measured that with members 2 ms apart, where it keeps about nine in flight.
