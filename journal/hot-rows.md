# Hot rows: when locks go, and who runs the transaction

Both trade-offs were built behind switches (1bdbd7e, 1e37cb7), measured in one binary (db08cf4), and removed (85928e4).

All figures are `transfer.lua` in one round trip, 1,000,000 accounts, three members and sysbench (its compiler off) on a
32-core machine that was heavily shared; the runs had priority. Three alternating runs of 3 s; thousands of commits a
second, with p99 in ms.

| | Zipf, 256 clients | one hot account, 128 clients |
|---|---|---|
| **Row locks across threads, released at sequencing** | 65.6 (9), 51.0 (11), 52.8 (12) | 21.6 (19), 20.6 (12), 20.0 (16) |
| The same, held until chosen | 5.0 (670), 4.4 (878), 4.9 (817) | 0.7 (272), 0.8 (236), 0.6 (303) |
| A single writer, released at sequencing | 28.4 (15), 23.6 (17), 21.6 (76) | 30.6 (7), 24.3 (11), 21.0 (12) |

One run on each of three 8-core virtual machines agreed: Zipf 20.2-32.9 against 5.8-6.2 held and 15.6-25.7 on one writer.
There, on uniform keys, holding locks cost nothing (25.6-33.8 against 14.8-36.3), and the single writer made 14.8-22.1.

**Release at sequencing** is worth 10 times on Zipf and 30 times on one row. Held locks allow one commit of a row for each
round of the log, which is about where the peers are. Its price is the rule that replies wait for what they rest on
([store-locks.md](store-locks.md)).

**The single writer** got each parsed `BEGIN ... COMMIT` query, and planned and ran it on one thread, through the same row
table, where it then never waited. It *wins* on one hot row, by 5 to 40%, and halves everything else, since one thread
takes 35 to 45 µs for a payment on this machine. A leaner one, given finished plans and taking no locks, would do better;
we did not build it. It would still stop for every row that is not in memory, and interactive transactions would still
need the locks. So the locks stay, and the work went into shortening the time for which they are held.

## Handing over, or spinning

We changed our mind twice. The first version handed a freed lock to the first waiter. That leaves the row idle until the
scheduler reaches that task. The alternative (d9b8b8d) spins for up to 30 µs where that has lately paid, and lets a running
transaction overtake a sleeping one, once.

| one hot account, thousands/s | hand over | spin |
|---|---|---|
| the quietest 8-core VM, everything on it (1e37cb7, db08cf4) | 34.4, 40.7 | 31.9, 31.5 |
| three 8-core VMs, everything on each (03a44cb, eadbcf7) | 23.6, 28.5, 34.8 | 20.9, 22.7, 33.2 |
| those VMs, SQL and store only, 7 threads | 31-44 | 38-66 |
| the shared 32 cores | 24.3, 24.5, 22.1 | 25.9, 25.8, 27.6 |
| the same, Zipf | 47.9, 49.4, 41.2 | 54.4, 54.5, 55.0 |

The first row made us go back (03a44cb). But there the client and three members had eight cores between them, so a
spinning thread took its time from something useful. With a core to spare, spinning won every pair, in a cluster at 18 to 33% more CPU
on the primary for the hot account and none for Zipf. A member normally has its own machine, so it stays (3278434).
