# The main number: the bottleneck as it moved

The aim is 120,000 double-entry Zipf payments a second, open loop, at p99 ≤ 10 ms for a minute. **It is not reached yet.** This is the
view from 32 quiet cores that hold three members and the client. Each step has an entry of its own, mostly measured on eight.

Every figure here is **one run**, of 9 to 25 s unless it says otherwise. Different rows may come from different hosts, whose speeds
differ by a tenth or more. So they show where to look, and are not results; those are in [the benchmarks](../docs/benchmarks.md).

## 1. The tail was the disk

At 60,000 a second 5b3795b had a p99 of 23 ms and a slowest payment of 203 ms. With [files freed a little at a time](deleting-files.md),
and the first of the changes below, the same host gave 6.1 ms and 16 ms (a0f3fbb).

## 2. Then eight threads were full

That build saturated at 90,000 to 100,000 a second, with the SQL threads at 88 µs a payment. I expected the hottest account's lock to be
the limit, and [sharing it](sharing-hot-rows.md) to lift it. But uniform keys were hardly faster, at 95,000 against 76,000 and 84,000 with eight
threads, and at 141,000 against 137,000 and 128,000 with sixteen. It is plain CPU.

| the primary's store, µs a payment at 60,000 a second | SQL threads | all of it | with its log node |
|---|--:|--:|--:|
| 5b3795b | 98 | 114 | 125 |
| f998d69, on the same host | 72 | 92 | 105 |

So [the plan cache and a leaner path](sql-cpu.md), which took a payment from 132,000 instructions to 53,000, bought a quarter of the SQL
threads' time. The aim of half is far off. These cores charge for cache misses and for waking threads, and the profile is flat: 31% is the kernel,
and no function of ours has more than 4%.

## 3. More threads help only so far

| SQL threads | 8 | 12 | 16 | 20 | 24 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| 130,000 offered: reached | | 130,000 | 130,000 | 120,000 | 114,000 | 95,000 |
| its p99, ms | | 15 | 42 | 1,092 | 1,238 | 1,803 |
| 60,000 offered: median, ms | 1.6 | | 2.0 | | | 2.9 |

I had taken a thread for each core to be harmless at worst. It is not: even at a light load the median rises with the number of threads.
We have not traced why. The suspects are Tokio's one thread that polls all sockets, and its one queue for tasks that are woken from outside.
The default is now twelve.

## Where it stands

One whole search at f998d69, with sixteen threads, found **89,500 a second**: p99 6.9 ms over the minute. 104,000 held for half a minute, and
120,000 for the 2 s of a probe. The closed loop reached 146,000.

What to try next, in order:

- Find what the slow seconds have in common. At 130,000, with twelve threads, most seconds have a p99 of 7 to 20 ms, so a small stall is enough.
  Compaction takes 5 to 8 µs a payment while it runs.
- Two or three Tokio runtimes of four threads each, between one large runtime and the single-threaded loops that lost.
- RocksDB's lookups, which are a tenth of the SQL threads' time.

**Tried, and no help.** Cutting RocksDB's files at table boundaries, so that appended tables need not be rewritten. The store alone on an idle
8-core virtual machine, 70 s each, wrote about 800 bytes a payment instead of 870, and compaction cost 5.9 µs instead of 5.3.
