# Making PostgreSQL faster

## The problem

[The engine](postgres.md) lets go of its locks before it waits for the log, so a busy account should not cost a round for each payment. Two things undid that.

- With 1,000 connections, hundreds of sessions wait for the same row, and spend their time waking each other.
- A payment that reads `FOR UPDATE` in round trips waited for all WAL and for a confirmation at each read, while it held the busy row. Quorum commit holds it for one round, and this held it for up to three.

## Turns

A session whose last request committed takes one of 14 turns as its next request arrives, and gives it back before it waits for the log.

The prototype took the turn at `BEGIN`, which misses a function call and any single statement. A hook in the executor would wait with a snapshot and table locks, which holds up pruning and can deadlock with a schema change.
The library already sees requests [arrive](bugs/postgres-replica-shows-a-commit-first.md), when a session holds nothing. It cannot read their text there, so it goes by the last request.

A turn that lasts 1 to 2 ms is taken away, so slow requests keep nobody out. A holder that waits for a lock keeps its turn while others end, because taking it would add to the crowd. That rule is reasoned, and was not measured against a simpler one.
The costs: requests that each take longer than that are let in at 7,000 to 14,000 a second at most, and a cancel that comes while its request is queued is lost.

| Turns | Payments a second, as SQL in one request | As one function call |
|---|--:|--:|
| None | 3,874 | 3,932 |
| 8 | 8,742 | 11,102 |
| 14 | 8,939 | 11,410 |
| 24 | 8,039 | 10,550 |

These are double-entry Zipf payments in a closed loop over 1,000 connections, from `bench/postgres`. Each is **one run of 4 s** on 32 quiet cores of the slower kind of machine. With 64 connections the rate was 11,103.

**The goals were missed.** They are 12,000 a second at a p99 of 10 ms, and 20,000 with one call. On that machine 8,000 a second had a p50 of 3.9 ms and a p99 of 197 ms, after only one second of warm-up. The tail was not traced.
No run lost a lease while its 1,000 clients logged in.

## What an answer rests on

| Option | Verdict |
|---|---|
| The last commit to each table that was read | Every payment writes the accounts, so it would gain nothing |
| The LSNs of the pages that were read | No hook sees them, and a page's LSN is before its writer's commit |
| Let a writing transaction read unchosen rows, since its commit vouches for them | A client would hear of balances that may never exist |
| The commit that wrote the row, if the statement found one row by a unique key | Chosen |

No other statement can be judged by its rows, since a row that is missing may be missing because of an unchosen commit. The server keeps the LSN of recent commits, one for 32 xids.
A commit that changes catalogs counts for every answer. A session's own row rests on all that the session has seen, so a keyed `UPDATE` is followed too: pgbench reads the row that it has just changed.

Two wrong guesses were caught by `postgres::gate`:

- **A hint bit does not prove that the commit is flushed.** The server also sets it if the page is newer than the commit. The first version trusted it, and the test read an unchosen balance.
- A query's portal is no longer active when the query ends. So every keyed `SELECT` was counted as having seen everything, and gained nothing.

A later reading found [four more](bugs/postgres-four-ways-past-the-gate.md).

## Confirmations

A request notes the number of the next round as it arrives, so a round that runs while it waits for a lock counts. Only the first session to need a round wakes the store, and a round wakes only its own sessions.
The tags of `COMMIT`, `ROLLBACK` and savepoints need none.

A transaction needs only one once it has an xid or a lasting snapshot. One confirmation for *every* transaction was rejected: many drivers leave a `READ COMMITTED` transaction open while they poll, and would read from a deposed primary for ever.

## Round trips

These come from the same runs, **before the second wrong guess was fixed,** so they show the confirmations alone. The host took 10 to 26 s of processor time from each stock run, so those are too low.

| Closed loop | Synod | Stock quorum commit |
|---|--:|--:|
| Round trips with `FOR UPDATE`, 8 and 32 connections | 947 and 988 | 574 and 905 |
| pgbench's TPC-B at scale 10, 8 and 64 clients | 1,937 and 6,821 | 1,049 and 1,582 |
| Strong point reads, 64 connections | 38,765 | 32,436 |

**That table flattered us.** With the fix, on a host that took under 0.2 s from any run, stock was ahead in every row. These are three alternating runs of 3 s at a4fbf2c4:

| Closed loop | Synod | Stock quorum commit | Ratio of medians |
|---|--:|--:|--:|
| Round trips with `FOR UPDATE`, 8 connections | 1,238, 1,350, 1,481 | 1,705, 1,843, 1,806 | 0.75 |
| The same, 32 connections | 1,314, 1,276, 1,461 | 1,673, 1,650, 1,796 | 0.79 |
| pgbench's TPC-B, 8 clients | 2,076, 2,104, 2,208 | 2,583, 2,577, 2,786 | 0.81 |
| Point reads on 64 connections, of which only ours are strong | 32,085, 33,149, 36,068 | 46,683, 45,152, 46,909 | 0.71 |

So round trips miss their goal too, which is to be no slower. The step from about 970 to 1,330 is probably the keyed gate's gain, but the two figures are from different sittings.

## What a busy row is held for

Quorum commit holds a row from its lock until two syncs after `COMMIT`. We release it at `COMMIT`, but the next holder may not tell its client the balance until that commit is chosen. So both pay one round for each payment, and anything more is waste.

| Wait while the row is held | Does it defend a promise? | What was done | Bit |
|---|---|---|--:|
| The round of the last holder's commit | Yes | Kept | |
| That round began only once the committer had released its locks and made its answer | No | It begins in the commit's callback | 8 |
| Rounds of later commits, since the server keeps one LSN for 32 xids | No | The exact LSN is looked up among the last 256 commits | 4 |
| A confirmation beside that round | Not if the awaited record was written after the request arrived: that it is chosen proves the same | Left out then | 1 |
| A confirmation at the first read after a write, as in TPC-B | Yes, but it need only follow the write's arrival | It begins then, if the session's last transaction needed one | 2 |
| Waking the session for each of its next statements | No | It spins for 200 µs, unless its client is usually slower | 32 |

Bit 16 begins a plain read's confirmation as the read arrives. The commit "try six ways to wait less while rows are locked" has each change behind its bit, and the script.
These are medians of three alternating closed loops of 2 s on 32 quiet cores, with their ranges. The host took at most 0.22 s from a run, apart from stock's `pgbench -S`, from which it took up to 1.1 s.

| Bits | `FOR UPDATE`, 8 connections | The same, 32 | TPC-B, 8 clients |
|---|--:|--:|--:|
| None | 1,232 (1,200-1,264) | 1,486 (1,330-1,602) | 1,811 (1,793-2,056) |
| Only 1 | 1,265 (1,212-1,307) | | |
| Only 2 | | | 2,194 (2,136-2,349) |
| Only 4 | 1,410 (1,374-1,428) | | |
| Only 8 | 1,348 (1,291-1,378) | | 2,067 (2,028-2,239) |
| All but 32 | 1,496 (1,421-1,560) | 1,612 (1,492-1,648) | 2,260 (2,168-2,475) |
| **All** | **1,710** (1,617-1,796) | **1,874** (1,821-2,138) | **2,510** (2,277-2,614) |
| Stock quorum commit | 1,714 (1,710-1,722) | 1,736 (1,630-1,888) | 2,705 (2,543-2,864) |

So `FOR UPDATE` has caught up, and TPC-B was still 7% behind. The spinning gains only with a client that answers within 200 µs, which one on another machine often will not.
As measured it had no limit on the number of spinners, and did not give up on slow clients. Both were added afterwards.

| Mostly reads | None | With the changes | Stock, whose reads are not strong |
|---|--:|--:|--:|
| Point reads, 64 connections; only bit 16 | 30,320 (28,758-31,912) | 32,140 (30,594-35,888) | 44,424 (41,284-44,554) |
| `pgbench -S -M prepared`, 64 clients; only bit 16 | 36,517 (36,015-38,089) | 36,701 (36,213-39,322) | 139,130 (128,700-140,881) |
| Nine reads to one prepared payment with `FOR UPDATE`, 32 connections; all but 32 | 14,234 (13,414-15,207) | 14,086 (14,020-14,591) | 18,212 (17,370-18,914) |

**Reads hardly gained.** In a closed loop a read arrives just after a round has begun, so it waits for two, and those took about 0.85 ms each.
The last row may also have paid for a bug that [a story found](postgres-faults.md) later: a keyed read that was sent as text outside `BEGIN` waited for all WAL. That fix was not timed.

An `UPDATE ... RETURNING` of one row by its key no longer waits for its own WAL. That saves a round for each such statement, and was not timed.
`INSERT ... RETURNING` still takes a round. Its number from a sequence, and the parents that its foreign keys have found, can rest on any WAL.

## The main number

**Synod held 2,090 a second, against a goal of 12,000 and stock quorum commit's 2,200.** This is 47005a8a with `bench/run --rows main --runs 1`, on 32 virtual cores of an AMD EPYC of family 25.
Three searches of each were planned, and time allowed only these, in this order. None failed its checks, which for Synod include `synod verify`. Stock's [three earlier searches](before-early-commit.md) found 1,900 to 2,200.

| | Synod | Stock | Synod |
|---|--:|--:|--:|
| The search began at | 6,000 | 2,000 | 6,000 |
| **Held p99 ≤ 10 ms for 60 s** | **2,090** | **2,200** | **2,090** |
| Connections | 1,000 | 32 | 1,000 |
| p50, p99 and p99.9 at that rate, ms | 3.5, 8.8, 19 | 1.9, 9.1, 79 | 3.4, 9.2, 21 |
| Held for a probe of 2 s | 2,800 | 2,310 | 2,800 |
| Closed loop on 64 connections | 9,395 | 3,017 | 9,332 |
| The primary's CPU for a payment, µs | 1,231 | 816 | 1,207 |
| Stolen by the host, s | 3 | 0 | 6 |

We expected about 6,000, since an earlier build had held that for 12 s on 32 connections. On 1,000 connections the median latency rises long before the server is full:

| Offered to Synod, in both searches | p50, ms | p99, ms |
|---|--:|--:|
| 1,420, in probes | 2.7, 3.1 | 5.1, 8.6 |
| 2,420, stopped after 33 and 16 s | 4.3, 4.7 | 12, 19 |
| 2,800, stopped after 15 s | 5.0, 5.0 | 15, 16 |
| 4,570, in probes | 6.1, 6.6 | 14, 14 |
| 5,550, in probes | 6.7, 139 | 71, 286 |

In the same searches, closed loops of 2 s on 32 connections made 9,160 and 7,701 a second, at a p99 of 9.3 and 12.6 ms. So the number of connections is the first suspect, but the cause was not traced.
[A later entry](postgres-tail.md) traces it.

## A second reading of the gate

It found no unchosen answer, and no stale one that the manual does not name. Fifteen more statements are held in `postgres::gate`: through policies, rules, partitions, cursors, savepoints and defaults.
Under freezes and kills, every value that a keyed read or a keyed `UPDATE ... RETURNING` gave was in the final history. [Those runs](postgres-strong-reads.md#a-second-reading) also read from deposed primaries.
A transaction that wrote before its primary was deposed can now get a stale row even at its first read. It cannot commit.
