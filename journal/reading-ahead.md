# Reading ahead on a MariaDB replica

## The problem

An applier reads each missing page when it gets to it. A large transaction has one applier, so it made one read at a time: after 50,000 cold rows a failover took about 10 s.
Payments have at most eight appliers, and fewer if they delete rows, while the primary reads on as many threads as it has clients.

## Options

| Option | |
|---|---|
| More appliers | They do nothing for one large transaction. |
| Log the numbers of the pages that the primary has read | Each member has its rows on other pages. |
| Call InnoDB's handler from threads of our own | It would save the SQL. But it needs the layout of every kind of key, and more hooks. |
| Read ahead of the queue of chosen records | One record can name more pages than fit in memory, and may follow a schema change that has not run yet. |
| **Each applier has plain `SELECT`s run a few hundred keys ahead of it** | The catalog is the right one, and the distance is bounded. A wrong lookup costs only time. |

[The code](../crates/engines/mariadb/provider/src/apply/read_ahead/mod.rs) covers the primary key, each secondary key that changes, and the parent of each foreign key.
It does nothing until an applier has read from the disk, so cached data pays two calls of `getrusage` for each job. An index whose lookups all hit is only sampled.

## What it gains

One transaction updates 20,000 random rows of a table of about 500 MB. The replica has 64 MiB. This ran on three crowded cores, so only the counts and the large ratio matter.

| | seconds to apply it | pages read | of those, ahead | seconds of CPU |
|---|--:|--:|--:|--:|
| Without | 6.4, 5.3 | 21,000 | 0 | 2.6, 2.7 |
| The first version | 4.6, 4.1 | 21,500 | 3,900 | 2.9, 2.9 |
| Now | 1.9, 1.7, 2.0 | 23,200 | 22,000 to 23,100 | 2.6, 2.5, 2.6 |

With `bench/beyond-memory large` on the same cores, a failover after 50,000 cold rows took 5.3 and 6.1 s, against 9.8 s in both runs without.
One run of uniform payments showed a lag of at most 0.1 s, but the primary made only 850 a second there. [Separate machines](separate-machines.md#servers-beyond-their-memory) have the lag at the top rate, though not the gain by itself.

## What went wrong

The first version gained nothing on uniform payments on a quiet machine: `bench/apply` made 6,348 a second with it and 6,257 without. We blamed the writing of dirty pages, but neither `innodb_lru_scan_depth` nor `innodb_io_capacity` changed much.
Counting the pages showed the cause. Each lookup has `LIMIT ROWS EXAMINED`, in case the server scans. In a session inside the server that count runs on from one statement to the next, so nearly every lookup ended after its first keys.
The test had passed, because it asked for too few pages. It now asks for more.

## What it does not cover

- The pages of large `BLOB`s. [Cascades](bugs/failover-waits-for-a-cold-cascade.md) came later.
- Tables with history, without a primary key, or with a key on a virtual column.
- Writing the pages back. At the rate above, 10 s are about 100,000 cold pages, and [the limits](bugs/failover-waits-for-a-large-transaction.md) allow ten times as many entries.

## PostgreSQL

Nothing was built. Its WAL has the whole page at the first change after a checkpoint, and `recovery_prefetch`, which is on by default, reads ahead the others.
In two crowded runs of uniform payments, at 1,400 and 1,700 a second, the lag was at most 0.2 s.
