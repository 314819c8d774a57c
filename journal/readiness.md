# Readiness is one measure, in time, and pacing never lets go

Decided on 2027-01-05, and it holds: a store's lag is the age of the oldest chosen transaction that it lacks, and everything that asks who is ready goes by that.

**The problem.** With replicas slower than the primary, one large `UPDATE` or a pause made a later crash stop writes for 21 to 37 s, and status said healthy. The core
counted 100,000 transactions, status 10,000, and the store and its pacer each a lease period. The pacer let go of a replica once that was a period behind, and it then fell behind for ever.

## The measure

- *Backlog divided by speed* predicts the wait. But a replica that keeps up shows only the speed of the load, and sizes differ a millionfold, so it errs by as much. It was not built.
- *Commit times* in the log would bring the time of day into elections.
- **The age of the backlog** is measured, not estimated: had the primary failed when that transaction was chosen, writes would still be waiting. It is too low for a slow replica that
  has only begun to fall behind, and too high for a quick one after a pause, each for a short time. Each log node keeps its own timeline, so no message between them has changed.

## Pacing

While any voter lags by less than an eighth of a period, nothing is held back. Otherwise the primary sends half the bytes that the best advancing replica applies. Holding all commits until
that had caught up would be an outage, and counting transactions would starve payments behind a backlog of bulk updates.

What we got wrong, each found by the scenario `outrun`:

1. A replica within one long transaction does not advance, so it paced nobody. The primary now sends for half of the time then ([later](bugs/slow-replicas-delay-a-failover.md) a quarter), for at most 60 periods. That alone changed nothing: 11.2 s, and then 11.6.
2. Finishing 128 MB earned the primary 64 MB of short rows. With credit capped at 1 MiB, a crash 30 s after that transaction cost 0.4 s.
3. A slow replica of the row store looked ready, and then kept its first commit waiting for 4 s. It had 16 MB that RocksDB had yet to take, and a first read indexes all of that. We first
   blamed the size of its writes, and then the harness. A replica now applies ahead by at most three writes of about 100 ms.
4. Freezing replicas for a fixed part of every 30 ms starved them altogether on a busy machine. The scenario now gives them a quota of CPU time.

## Where it stands

The gap after a crash, one run each, on three or six cores of a machine whose load average was 70 to 130 on 32. Replicas had 0.1 to 0.3 of a core, which left a quarter to a half of the rate.

| before the crash | MariaDB | row store |
|---|--:|--:|
| ten minutes of saturation | 0.32 s | 0.38 s |
| a pause of 2 s, just before | 8.5 s | 6.3 s |
| the same, 30 s before | 0.14 s | 1.3 s |
| 100,000 rows of 64 MB, just before | **11.2 s** | **11.5 s** |
| the same, 30 s before | not valid: the load had ended | **13.7 s** |

So the aim of 10 s after the largest transaction is missed there. No pacing can make a replica apply a chosen transaction sooner. Earlier runs with freezing gave 4.7, 5.6 and 9.4 s on MariaDB.
Before this work the scenario fails on both engines, since the primary's rate does not halve however slow the replicas are.

## Telling of it

A holdup is a second in which commits wait and none completes. `/health` fails for it, but `/health/primary` only says so: a load balancer has nowhere better to send writes, and
reads still work. Lag alone would not do, since no replica lags while the log is stalled.
