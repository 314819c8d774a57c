# Speed of the store: the bottleneck as it moved

Figures are `transfer.lua` in one round trip, with three members and sysbench on one machine: either a heavily shared
32-core one, or 8-core virtual machines. Both were noisy. The same binary, measured twice by mistake, once gave 11,700 and
17,200 a second. So only alternating runs count here, and a difference under 10% means little.

1. **Misses went to another thread while a lock was held.** A row that was not in RocksDB's cache was read on the blocking
   pool, though the page cache had it. Now reads stay in place while their moving average is under 60 µs, and move
   to the pool when a real disk shows (16e0815). Statements are also parsed before the first one locks (7b4b027). Together, on
   three VMs, the hot account went from 7.8, 16.7 and 12.4 thousand a second to 15.0, 24.8 and 19.0, and Zipf gained 8 to 12%.
2. **Cold memory.** On one thread with everything in cache, SQL and store take 11 µs for a payment. In a cluster the same
   code takes three times that, and its top entries are cache misses. Slots of the row table shrank, the sweep stopped touching
   them, sessions keep their catalog, and statements are freed while still warm (d9b8b8d, db08cf4). With step 3, Zipf gained
   in all six pairs, by 2 to 20%.
3. **Reads under the hot lock.** A session whose last transaction had to wait now reads the rows that its query names
   before it locks any (eadbcf7). With data in memory this alone is within the noise. It is there for data beyond memory,
   where one disk read under the lock would cap the row at a few thousand a second; that case is reasoned, not measured.
4. **The handover of a hot lock**: see [hot-rows.md](hot-rows.md).

## Tried and left out

| | result |
|---|---|
| Whole-program optimization | Better in 8 of 12 pairs, so no clear gain, for a build of five minutes on the busy machine. |
| Huge pages for the heap | One run: 7% less CPU on Zipf. But a first touch took up to 7.6 ms here, and idle members would grow. |
| 4 or 16 SQL threads instead of 8 | No clear difference; 4 was worse on uniform keys. |
| Keeping inserted rows while the row table has room | 18% less CPU on the primary in the first seconds after loading, and no clear change in rate. Every primary would fill its table with payments that nobody reads again. |

**A wrong guess.** The first seconds of each run had a p99 of 80 to 400 ms. We blamed RocksDB's flush, then the growth of the
row table. Most of it was sysbench's compiler ([benchmark-method.md](benchmark-method.md)).

## What is left

At 3278434, `bench/run` on the 32 cores (one run of 5 s, load about 100, with priority) gave 49,400/s on Zipf at a p99 of
7.2 ms, 32,800/s on the hot account at 8.0 ms, and 73,600/s on uniform keys at 7.4 ms, for 134 to 270 µs of CPU a commit.
A trial of Zipf with 256 clients made 56,900/s, but at 13.5 ms.

Without sockets or a log, SQL and store do 150,000 to 320,000 Zipf payments a second on seven threads of a VM. So they are
not the limit of the main number. In a cluster the primary's time goes 43% to the kernel (mostly sending the reply and waking
the client), 13% to SQL, 11% to the store, 14% to RocksDB and the rest to copying, allocation and the runtime. With a fixed
number of clients the rate is their number over the time of a round, so the log's fsync and the scheduler come next.

One hot row is limited by the store: by its best rate, its lock is held for about 20 µs, through planning and running the rest of the payment.
Next would be to keep the plans that reading ahead makes, and then to run only contended transactions on one thread.
