# The main number: the bottleneck as it moved

The aim is 120,000 double-entry Zipf payments a second, open loop, at p99 ≤ 10 ms for a minute. **It is not reached yet.** This is the
view from 32 quiet cores that hold three members and the client. Each step has an entry of its own, mostly measured on eight.

Every figure here is **one run**, of 9 to 25 s unless it says otherwise. Different rows may come from different hosts, whose speeds
differ by a tenth or more. So they show where to look, and are not results; those are in [the benchmarks](../docs/reference/benchmarks.md).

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
One whole search at f998d69, with sixteen, found 89,500 a second. I suspected Tokio's one thread that polls all sockets, and its one queue
for tasks that are woken from outside. **Both guesses were wrong.**

## 4. Where a payment's time goes

A throwaway build timed each stage of every payment and each wait for a lock. The kernel's own counts gave each thread's time in the run
queue. There were four causes, and none of them was work.

| 120,000 offered, one host, 8 s each | reached | p50, ms | p99, ms | running the SQL, µs | sequenced to chosen, µs | chosen to woken, µs |
|---|--:|--:|--:|--:|--:|--:|
| as it was, 12 threads; the host took 3% of the cores' time | 117,000 | 606 | 838 | 70 | 4,341 | 1,183 |
| locks that spin, 14 threads; it took 1% | 120,000 | 3.7 | 10.1 | 44 | 2,748 | 379 |
| and batches at even intervals | 120,000 | 2.7 | 8.9 | 44 | 1,832 | 252 |
| and RocksDB's writes in smaller steps | 120,000 | 2.3 | 6.7 | 42 | 1,608 | 212 |

The stages are means. A thousand connections can carry 120,000 a second only while a payment takes under 8.3 ms on average. That is why
the first row is a cliff and not a slope.

**Threads slept on locks that are held for a microsecond** (84fa438). One commit in five finds the sequencer locked. `parking_lot` soon puts it
to sleep, and it holds the latches of hot rows meanwhile. With 24 threads, 18% of payments waited for a latch, for 964 µs on average, and
the cluster collapsed with 38% of its cores idle. These locks now spin for up to 50 µs first. A wait for the sequencer fell from 40 µs to 5.

**Batches left in bunches** (83faa30). At most [four were in flight](rounds.md). One sync answers several, so their successors left together,
the first one large and the rest nearly empty, and the next commit waited most of a sync to be sent. That was 670 µs of every payment, and
is now 170. A batch leaves every 300 µs, or at once while fewer than four transactions are in flight. It has a price: the pipeline and the
log's loop take about 3 µs more for a payment at 120,000 a second, and 1 to 2 more at 60,000. Sending without any wait gave closed loops of 16 and 64
connections a tenth more than this does, with 60% more CPU in the pipeline and the log's loop at 64. An interval of 500 µs saved 1 µs, and was no quicker.

**The log's sync queued behind whole MiBs** (8be1e74), of RocksDB's files, of the binlog, and of [zeros](tail-writes.md). Each now goes to the disk in
steps of 256 KiB. At 120,000 a second p99 was 8.0 ms, against 11.2 without. At 60,000 it made no difference. This is the least certain of the four.

**Threads waited for a core while most cores were idle** (82cc7ef). At 60,000 a second, with 62% of the machine idle, the SQL threads spent 15 µs a
payment in the run queue, and one session in a hundred was woken over 4 ms late. The kernel had put its thread behind another, which then ran out its
time slice. We did not find out why it passes over the idle cores, but it does so more with more threads. Our processes now ask for slices of 300 µs, which needs no
privilege. In two pairs of runs of 22 s, p99.9 fell from 11.9 and 11.4 ms to 8.5 and 9.1. It needs Linux 6.12, and the MariaDB server is left as it was.

The default is now fourteen threads (5a2f626). None of these changes adds a thread or a buffer, or does anything on an idle member.

### The designs that lost

All were throwaway patches, measured at 120,000 a second with locks that spin, unless it says otherwise.

| | result |
|---|---|
| Fourteen event loops, each with its own sockets and no stealing | p99 7.1, 8.8 and 5.7 ms, against 8.9 and 6.7 with stealing, and the same CPU. Eight loops, overloaded, made a wait for a row lock last 14 ms, because its holder queued behind other sessions. |
| Four runtimes of four threads | At 130,000 offered it reached 121,000, between sixteen loops and twelve. The host was too unsteady to rank them. |
| Each SQL thread confined to two or three cores of its own | At 60,000, p99.9 of 7.6 ms against 7.2. |
| `SCHED_IDLE` for flushes, compaction and the writer | p99 10.6 ms, against 11.2. |
| Slices of 10 ms for those threads instead | p99 9.3 ms. It cannot help a SQL thread that is behind another. |
| No zeros ahead of the tail | 18% fewer bytes written and p99 8.3 ms, but a sync took 839 µs instead of 550. |
| Compressing RocksDB's newest files | About 5% fewer bytes written, and nothing else. |
| Huge pages and an arena for each thread | 73.5 µs in the SQL threads, against 73.0. |
| Spinning for a row lock for 100 or 200 µs instead of 30 | Nothing beyond the noise. |
| Twenty threads | p99 22.6 ms, before the shorter slices. Sixteen gave 9.8 with them. |

Waking a chosen batch's sessions costs the pipeline under 1 µs a payment, so we did not build a cheaper way. Inserts seldom reach RocksDB. The lookups
that remain are of cold accounts, about one for every three payments.

## Where it stands

Three whole searches at 5a2f626, with default settings, on a machine whose memory had been touched once beforehand. 5b3795b was not run beside them.

| held for a minute | p99, ms | the primary's CPU, µs | the host took |
|--:|--:|--:|--:|
| 104,000 | 8.3 | 100 | 2.3% |
| 114,000 | 9.9 | 98 | 1.6% |
| 120,000 | 9.5 | 95 | 0.4% |

So one run in three reached the aim, and the worst counts. At 60,000 a second for five minutes, not ten, p99.9 was 10.6 ms, which misses too. The log stayed at 403 MB.

**The host decides.** These cores are virtual, and at times the host takes some of their time. In the short runs with all four changes, 120,000 held whenever it took under 1%. At 2 to 4% p99 was
10 to 35 ms, and from 6% on the cluster fell behind. A sync then takes two or three times as long, since the host also runs the disk.

**The aim of half the CPU is missed,** and nothing here brings it nearer. The SQL threads take about 70 µs a payment on these cores, and their profile is flat.

**Also tried, and no help.** Cutting RocksDB's files at table boundaries, so that appended tables need not be rewritten. The store alone on an idle
8-core virtual machine, 70 s each, wrote about 800 bytes a payment instead of 870, and compaction cost 5.9 µs instead of 5.3.
