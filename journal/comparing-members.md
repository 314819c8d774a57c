# Comparing members all the time

Decided on 2027-01-05, and it holds: the primary walks all stores through their rows in short snapshots, outside the log, and a member that
has seen for itself that a majority contradicts it keeps its rows aside and is rebuilt.

**The problem.** Nothing compared members unless somebody ran `synod verify`. On MariaDB that took 6.6 s of CPU for 208 MB, which is 17 hours
for 2 TB under one snapshot. Cascades and the rows that a schema change writes are in no write set, so only a scan covers them.

## Who asks

- *A record in the log*, "sum this range", makes the position exact for free. But it needs a format level, wakes an idle log, and must be
  skipped by every reader of the log.
- *Each member runs its own pass.* Nobody need be trusted, and every row is read three to five times.
- *The primary asks, as `verify` does*, for a snapshot at a position that no store has reached. Built. It only ever leaves notes: its place, and
  what it has found. Every store keeps the newest notes, in a file that it does not sync, so a successor goes on from there.

The pass advances only while all voters take part, so that its end means something. A second pass among those that are there covers the days
for which a member may be down, and steps over a table that cannot be read.

## Who gives way

A store that reads in the notes that it is outvoted calls its peers, takes new snapshots, and counts the voters that its own log node knows.
That is the second look which keeps a passing fault from costing a rebuild, and it is why there is no order that a wrong primary could give.

Two members can each be outvoted in a different row, with the other's help. So a store answers no other member while it checks. Whoever gives way
has then just heard from a majority of which none was leaving. The verdict is a file among the rows, so a crash cannot separate the two.

It takes a checkpoint even if the log reaches back far enough, since applying the log may be what went wrong. A member that is outvoted in the same
row again stays as it is, or a difference that no rebuild mends would fill its disk. A member in a tie sends no checkpoint, which would break the tie.

**Left open.** The vote is on the first row that differs. The donor may be wrong in a later one, and then has a majority. Only a whole pass before
each rebuild would tell, and the wrong member would serve for up to a day meanwhile. That is one reason for keeping the rows. [It now compares its donors first](bugs/repair-spreads-a-wrong-row.md), and serves nothing meanwhile.

## The sum on MariaDB

- *MD5 of each row, sent to the runtime*, as before. It stays only for `synod verify` beside stores of earlier builds.
- *`SUM(CRC32C(CONCAT_WS(...)))`*. `CONCAT_WS` gives NULL beyond `max_allowed_packet`. And a CRC is linear, so two rows that swap a value keep
  their sum about once in 10,000 (reasoned: (3/4)^32), and then do so in every pass.
- *An aggregate function in our library.* Built. It gets integers and floats as their bits and strings as their bytes, and adds up an XXH3 for
  each row. It costs some unsafe code in `wsrep`.

A range takes two statements, one to find its last key and one to sum. A function in the `WHERE` clause could do both in one scan, but would
depend on the order in which the server evaluates it, and members need not choose the same plan.

A key travels in the notes, so it must be short. It was at first the whole value of each column, and one table with `PRIMARY KEY (body(10))` and values of
300 KB made the notes too large for the port. That ended all comparison, for good. A key now holds only what the index does.

The past rows of a system-versioned table count, with their times: they reach replicas as ordinary row changes. Stores of earlier builds read neither
those nor short keys, so `synod verify` beside one reads as they do.

Neither engine should lose its hot pages. RocksDB's long scans do not fill the block cache. InnoDB takes a page for hot only if it is read again a
second or more after its first use, and the two statements are milliseconds apart. I thought that enough, and it was not: a scan of 1.4 GB through a
pool of 1 GiB evicted all 7,473 pages of a hot table, as a plain `SELECT` did in a smaller trial. InnoDB frees `innodb_lru_scan_depth` pages at once, and
from its source, the boundary between old and young pages then moves over most of those that it reads next. With 512 in place of 1,536 all the pages
stayed, but as old ones. With 100, now the default, all stayed through two scans and half were still young.
Payments over rows that did not fit in the pool ran at 2,504 and 2,581 a second with 100, and 2,544 and 2,598 with 1,536, side by side on a busy machine.

Configured accounts rightly differ while a change of configuration is rolled out, and no rebuild would mend them. Leaving them out on each member is
not enough, since a name may be configured on one and made by SQL on the others. So a difference is narrowed down as usual, and stepped over if any
member says that the entry is its own.

## The pace

A pass reads 32 MB a second, which is 17 hours for 2 TB, or more if the last one would not have fitted in three quarters of the interval. It then
rests for about a thousand times its work. Spreading each pass over the whole day would be smoother, but needs the size in advance, and would
find a difference in a small database after half a day instead of half a minute.

I first took the work from the clock. One store that froze for 20 s in a step would then have bought a rest of five hours.

## What it costs

`bench/compare` at 6749422, on a quiet machine with 32 cores that held three members and the client. Payments went as fast as 256 connections could send
them, with Zipf's skew, for three alternating runs of 60 s. The rows fitted in memory. This was before `innodb_lru_scan_depth` was lowered.

| | payments/s, off | payments/s, comparing 32 MB/s | medians | p99 ms, off | p99 ms, comparing |
|---|--:|--:|--:|--:|--:|
| row store | 86,654 86,841 84,727 | 88,492 80,582 81,765 | -5.6% | 6.2-6.5 | 6.3-6.9 |
| MariaDB | 7,187 6,829 6,848 | 6,604 6,883 6,655 | -2.8% | 607-669 | 625-802 |

The row store's means differ by 2.9%, and its runs by more than that, so three of them do not settle whether it is under 5%. With 2 TB, the members
compare for 17 hours of the day.

`synod verify` over a million rows in memory, one run each, with the CPU of one store:

| | rows of 216 bytes | rows of 16 bytes |
|---|--:|--:|
| row store | 304 MB/s, 0.55 s | 40 MB/s, 0.28 s |
| MariaDB | 287 MB/s, 0.55 s | 34 MB/s, 0.36 s |

So the pace takes 8% of a core for the wider rows, and about a third for the narrowest. On a busy machine, MariaDB compared 1.4 GB that did not fit in its
pool in 7 s, and an idle row store used 0.33% of a core with the comparison and 0.30% without.
