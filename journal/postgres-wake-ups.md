# Who wakes whom on PostgreSQL

## The problem

The main number was [9,040 against a goal of 12,000](final-figures.md), and sysbench's `oltp_read_write` made 0.38 of stock quorum commit. **Both goals are still missed.**
The closed loop gained 6%, a [collapse at one busy row](bugs/postgres-crowd-at-a-busy-row.md) is mended, and TPC-B is ahead of stock in one run.

The commit "postgres: try ways to wake less and to hold rows less, behind switches" has each change behind a bit, which `bench/trial` flips under a running load.
So the variants take turns about every 0.15 s, and a table gives the median of those windows. Unless the text says otherwise, three members and the client shared 32 virtual cores of an AMD EPYC.

## Old and new

These are e839d39a and the build with all five changes, the reverted one included, in turn. Autovacuum was off, and each figure is from 2 to 4 s.

| A second | Old | New |
|---|---|---|
| Payments, closed loop over 1,000 connections | 11,163; 12,955; 13,189 | 13,013; 13,718; 14,047 |
| sysbench, 128 connections | 3,046; 3,754; 3,770 | 3,375; 3,715; 4,222 |
| TPC-B at scale 10, 8 clients | 2,725; 2,856; 2,907 | 2,725; 2,928; 3,007 |
| Stolen by the host, s | 8.8; 0.7; 0.8 | 3.6; 0.6; 0.4 |

Only the first row shows a gain. The old build had made 15,000 on another host. In one other sitting, with single runs of 2 s, TPC-B made 3,077 with 8 clients and 7,652 with 32, against stock's 2,699 and 4,341. Stock's sysbench made 10,281.

## Each change by itself

The closed loop had 13 windows for each row, and lost 16 s to the host. The open loop was at 11,000 a second, and lost 2 s.

| Change | Closed loop (middle half) | Open loop: from the first row to the commit, µs | and from there to the answer | Kept |
|---|--:|--:|--:|---|
| None | 11,358 (10,706-11,875) | 431 | 2,009 | |
| A single request wakes the tap only after its locks are gone | 11,715 (11,308-11,925) | 428 | 1,948 | Yes |
| No signal for a session that spins for a lock | 12,067 (11,474-12,591) | | | Yes |
| Turns let no crowd gather | 11,541 (10,951-12,615) | | | Yes |
| Only the sessions whose WAL is chosen are woken, outside the sequencer's lock | 11,780 (11,317-12,271) | 443 | 1,871 | Yes |
| **All of those** | **12,482** (12,136-12,965) | 409 | 1,857 | |
| And a commit does not wake the WAL writer | 12,395 | 387 | 1,882 | No |
| And sessions run as `SCHED_BATCH` | 12,793 | 381 | 1,866 | No |
| And sessions have the kernel's usual time slice | 12,381 | 405 | 1,844 | No |
| And all but a row's oldest waiter hang back for 40 or 80 µs | 11,821; 12,222 | 412; 405 | 1,880; 1,845 | No |
| And those who wait for the log wake each other | 12,034 | 398 | 1,901 | No |

Each kept change alone is within the spread. The first shows on crowded cores, where the tap took the committer's core: the time under the lock fell from 395 to 323 µs, and from 332 to 275. Its price is that such a commit's round begins a little later.
`SCHED_BATCH` may gain 2%, but lost on crowded cores. Keeping all sessions in one scheduling group, by leaving out `setsid`, cut the closed loop on 8 cores by a quarter to three quarters. Nine turns made 12,125 and twenty 13,439, in one run each.

## Why sysbench is slow

At `READ COMMITTED` each of its 14 reads must see every acknowledged commit, and so needs a majority's word from after its arrival. We found no way around that which trusts no clock and keeps the promise.
A snapshot without the unchosen commits would not do, since a replica [may have shown them](bugs/postgres-replica-shows-a-commit-first.md). A transaction of about 30 ms spent:

| Wait | Times | Each, ms |
|---|--:|--:|
| A read by key, for a confirmation | 10 | 0.8 to 1.6 |
| A read of a range, for all WAL | 4 | 2.6 to 3.3 |
| The commit | 1 | 2.4 to 3.1 |

A trace of the scheduler showed the thread that sends batches waking 28,000 sessions a second where about 12,000 were due, because a page of WAL had one channel. With one for each 256 bytes, the last two waits fell to between 2.0 and 2.9 ms.
**But the confirmations grew by as much,** to between 1.2 and 1.7 ms, so the rate did not move. We did not find out why. On 8 full cores a transaction also took about twice the stock server's processor time.

The trace also showed the next confirmation waiting while the last one's sessions took its thread's core. "postgres: begin the next confirmation before waking the last one's sessions" gained 8% at first.
In six more runs it was ahead in four by itself, and behind in four beside the finer channels, so it was reverted.

Not built: rounds of confirmation that overlap, and ranges that wait only for the last commit. We reckoned under a tenth for each.

## The bad second remains

At 11,000 a second we ran `VACUUM ANALYZE` on all three tables, paced as autovacuum is. This is for how long the mean latency stayed over 6 ms, in three tries each:

| | Seconds | Worst mean of 50 ms, in ms |
|---|---|---|
| As it is | 0.70, 0.55, 0.40 | 34, 31, 20 |
| Writers [reload their tables before they lock a row](bad-seconds.md#background-work-on-postgresql) | 0.80, 0.50, 0.85 | 53, 26, 68 |
| The same, and the vacuum is not paced | 0.60, 0.50, 0.40 | 33, 22, 18 |
| No vacuum, but a snapshot that lasts 200 ms, as that of `ANALYZE` does | 0.05, 0.10, 0 | 17, 15, 4 |

So both of our guesses were wrong. Reloading early does move about two thirds of that work out from under the lock, but it gains nothing, and the snapshot does little harm. A p99 over 60 s allows 0.6 s in all.

## What showing all that is given to the log costs

With e8b21094 a request waits 26 µs on average for commits to become visible in the closed loop, against 1 without it, and 8 µs at 11,000 a second. It holds no lock then. The closed loop made 12,482 with it and 12,248 without, so no loss shows.

Without a majority `synod_wait` on the primary does not keep its time limit, but that is older: the gate holds its error like any other. With both followers' log nodes frozen, it and `SELECT 1/0` lost their connections in the same millisecond.
