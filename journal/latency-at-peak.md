# Where the tail at 30,000 payments/s came from

**The symptom.** `bench/peak steady` for 90 s had a median of 2.9 ms and a p99 of 367 ms (9ea7527; three members and the client on one
8-core virtual machine). The slow seconds came in runs, about every 20 s. Runs of 8 s had hidden them.

**Wrong guesses.** First the shared disk, so the script now times a bare fsync alongside; its worst was 12 ms. Then the row
table's 256 shards all growing at once. But in the slow seconds the longest gap between acknowledgements stayed under 12 ms.
Nothing had stopped: the rate had only fallen below what was offered, and a queue had built up.

**What it was.** We sampled each thread's time running and its time waiting for a core. Every slow run of seconds lined up with
RocksDB's background threads, which took up to 2.7 cores, while the SQL threads' waiting for a core doubled. All three stores
apply the same log, so all three compacted at the same moment. Our reading is that a SQL thread that loses its core while it holds
the hottest account's lock holds up all the payments behind it; we did not trace that.

**Options**, one 38 s run each, on a second such machine. Priorities were set from outside the process.

| p99, p99.9 in ms | in step | staggered |
|---|---|---|
| usual priority | 28, 173 | 11.8, 33 |
| flush and compaction at nice 15 | 12.2, 28 | |
| flush at nice 15, compaction `SCHED_IDLE` | 11.5, 27 | 9.1, 24 |
| both `SCHED_IDLE` | 9.6, 17 | 8.5, 25 |

On the first machine the same seven runs showed nothing: its host grew busier, and p99 was 0.3 to 8 s whatever we did.

**What we kept.** Each member's write buffers have a slightly different size, so that flushes and compactions drift apart (b04a635).
Compaction runs at nice 15 (8860676). That is not the best cell above, on purpose: `SCHED_IDLE` gets next to nothing beside a
busy neighbour, and a flush that starves stops writes and in the end costs the lease. Against the same code without both (ad34683), alternately:

| p99, p99.9 in ms | | | |
|---|---|---|---|
| without | 20.7, 177 | 10.1, 27 | 1,453, 2,048 |
| with | 7.9, 23 | 7.8, 20 | 13.3, 28 |

Minutes later the same build on the same machine gave 3.0 and 2.5 ms in 20 s runs. So the host's other load matters more than anything that we changed, and
only alternating runs say anything. [The benchmarks](measurements.md) list the good passes and the bad.

**What is next.** A member that catches up applies as fast as it can, and on a shared machine takes that from the primary: it is
the only scenario near its limit. We did not throttle it, since on its own machine that would only keep the cluster degraded for
longer. And close to the best rate, p99 is 120 to 400 ms beside a median of 6 ms, which we put down to the queue on the hottest rows.
