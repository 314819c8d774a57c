# The CPU of the SQL threads

**Problem.** At 30,000 double-entry payments a second, the primary's store spent about 75 µs of CPU on a payment, and 60 of
them in its SQL threads. We aimed at 25. **We missed that by far:** the cache of plans took off about 7 µs, and a
shorter path for small writes 3 more. The largest part
that is left is the kernel's, and no arrangement of threads that we tried removed it.

Times are from an idle 8-core virtual machine that ran three members and the load, with 1,000 connections and Zipf keys. Each
is the threads' CPU time over 4.5 s of a run on new data, divided by the payments chosen meanwhile. The machine's speed drifts by
15% within an hour, so compare only figures of one table. Instructions were counted by callgrind, for one session with no sockets.

## 1. A cache of plans

[sql-parser.md](sql-parser.md) decided against a cache without measuring one. A payment is seven statements, and was parsed and
planned afresh every time; a contended one was planned twice, and a prepared statement at every execution.

Now one pass lifts the literals out of a request, and what is left, its *shape*, finds parsed statements and finished plans
(772fbfa). A prepared statement's text is a shape already. A second step gave the commonest statements a short path: a filter that
names one whole key becomes that key directly, and its row is not decoded to test the key again.

| instructions, without RocksDB's | bypassing the cache | through it |
|---|--:|--:|
| a payment, SQL and transactions | 132,000 | 74,000 |
| a point read whose shape never repeats | 22,600 | 24,500 |

The choices that matter:

- **The key is the whole request,** not each statement. That is one lookup instead of seven, and a request that is in any way
  unusual simply goes to the parser, which gives the errors that it always gave. The price is more shapes: a batch that mixes its
  statements freely will miss.
- **Nothing is invalidated.** The key holds all that planning reads: the text, each parameter's type, the database and the catalog's
  position. If planning needs anything else (a variable, the value behind a minus sign, an `IN` list to sort), the statement
  keeps its tree and is planned at each execution, as before.
- **A literal is not always just a value.** In a select list it is a heading, in `ORDER BY` a column, and an overflow's message quotes
  it. The first two stay in the shape, and the message puts the literals back. The pass only guesses where it is. The cache then checks
  in the parsed tree where each `?` ended up, so a column named `where` costs a miss and never a wrong heading.
- **Shapes that never repeat must stay cheap.** After a burst of 256, only one request in eight may make a template.
- **Each thread has its own stripe,** so that hits share no lock and no reference count. That is at most 16 stripes of 2 MiB, filled only
  by use and outside `store.session_memory`. A full stripe is emptied, and so is one of an older catalog: its plans kept dropped
  tables alive, 380 MB of them after 500 tables with long defaults. The cache has no thread or timer, and nothing to do at a failover.

Requests with comments or hexadecimal literals, and those above 4 KiB, are not cached. `synod_sql_plan_cache_misses_total` counts the
misses among the others.

One test sends 30,000 random requests through the cache and around it, with literals at the edges of every type, and compares rows,
headings and messages. The comparison with MariaDB now repeats statements with other values, so that it meets hits too.

Three alternating runs of 20 s. The later build also has the same day's work on records, locks and files, so the gain is not the cache's alone:

| µs a payment | SQL threads | whole store |
|---|---|---|
| 5b3795b | 68.3, 72.2, 71.8 | 84.3, 87.4, 86.6 |
| f68b854 | 59.4, 59.8, 53.0 | 76.9, 76.6, 69.6 |

Half an hour earlier, when the machine was faster, single runs gave 59-61 µs before the cache and 51-57 after it. We also ran sysbench's point
selects and writes, but only on a busy machine, where the noise was larger than any difference.

## 2. Threads: every other design lost

We expected most of the gain here, since work stealing wakes a thread for nearly every request. All of these are single runs:

| | SQL threads, µs | supervisor, µs | p99, ms |
|---|--:|--:|--:|
| **Work stealing, 8 threads** | 57.1 | 5.9 | 7.7 |
| Connections pinned to 8 event loops | 52.7 | 7.7 | 5.2 |
| The same, 3 loops | 49.3 | 7.1 | 7.0 |
| The same, 2 loops | 51.8 | 6.4 | 329 |
| 3 loops that sleep 50 µs before they wait, to gather requests | 52.4 | 6.3 | 8.5 |
| 8 loops that sleep 100 µs | 64.1 | 6.1 | 7.7 |

Pinning saves a few microseconds, and gives some of them back in the supervisor, which now has several threads to wake for each batch.
Under load it is worse. At 50,000 a second, two runs each:

| | SQL threads, µs | p99, ms |
|---|---|---|
| **Work stealing, 8 threads** | 46.0, 44.1 | 46, 11 |
| Work stealing, 4 threads | 44.2, 46.1 | 28, 94 |
| 4 event loops | 50.1, 45.0 | 378, 115 |

That agrees with [mysql-server.md](mysql-server.md), where pinning lost 70% on a hot account. So work stealing stays, and so does the default of one
thread a core, up to eight. The pinned loops were a throwaway patch of a few lines.

**Our wrong guess** was that waking is most of the kernel's part. Two work-stealing threads, which are over 80% busy and seldom sleep, still took
54.7 µs against 59.2 for eight. So filling few threads before using more could save 5 µs at best, and less at the rates that matter, and we did not build it.
Of the kernel's time, two fifths are the one `send` of the answer, which on loopback also delivers it and wakes the client. A request
already costs one read and one write. io_uring would save only the entries into the kernel, which are too small to see in the profile, so we
did not build that either. One thing did go: a write that leaves at once no longer prepares a timer.

## 3. Tried and left out

| | result |
|---|---|
| Building a contended transaction's new rows before its first lock (a901981, removed in f68b854) | No difference. On Zipf, 48.1, 53.9 and 52.5 µs against 51.9, 51.6 and 50.7. On one hot account, 74, 70 and 74 thousand a second against 75, 67 and 75. |
| Thin LTO with one code generation unit | 51.8 and 50.9 µs against 54.5 and 52.8. That is 4%, but a change to the SQL crate then took 146 s to build instead of about 35 on the busy machine, and the tests use the same profile. |
| Huge pages for the heap | 51.9, 52.0 and 49.5 µs against 53.4, 51.4 and 52.2. Too little for the memory that idle members would hold. |
| A pass for shapes that skips words by a table instead of reading them | 10,700 instructions against 10,600. The cost is in the literals. |

**A trap.** An incremental build is split into many more units, and inlines far less. It spent 20,000 instructions a payment on `memcpy` where an ordinary
build spends 4,000. Never measure one.

## 4. A shorter path for small writes

We aimed at 20,000 instructions a payment, and **reached 53,300,** from 73,700.

- An `UPDATE` that names one key makes no search. If it only adds, the sum is patched into the encoded row; if that does not
  fit, the assignments are evaluated as before, and give the error (ea7405e). [Sharing hot rows](sharing-hot-rows.md) had avoided such a
  second source of answers, so the test of cached plans now forces one side through the search. We broke the path in three places, two of
  them at once, and tests failed each time.
- Short keys are fixed arrays, and a row is allocated once (919765a). Lifting literals fell from 11,300 instructions to 8,400 (70e5eba).
- Every read of the engine wrote to two read locks that all threads share, and fields that every statement reads lay beside locks that every
  commit takes. The locks are now sharded, and the fields padded (5889237). We did not measure this alone.
- Inserted rows pass through a small hash table of their own, instead of random places in one of a million slots (c944436). The row table's
  share of the profile fell from about 13% to 11%.

Five alternating runs of 20 s, at 40,000 a second:

| | SQL threads, µs | p99, ms | largest store, MiB |
|---|---|---|---|
| 97b5b1a | 48.6, 51.6, 49.2, 46.0, 44.1 | 9.0, 18.7, 8.8, 6.8, 6.2 | 322-329 |
| c944436 | 46.8, 45.3, 47.5, 41.1, 44.2 | 10.3, 9.3, 10.2, 6.1, 7.7 | 324-333 |

**Our wrong guess** was that instructions are the cost. Removing 28% of them saved 6% of the SQL threads' time, which is hardly more than the noise.
The profile's hottest instructions are single ones in the row table, which we take to be cache misses; the machine has no counters to prove it.
So we did not compile statements to a synchronous program. It would repeat the session's rules in a second place, and the asynchronous layers that it
would replace are about 6% of the profile.

We also tried RocksDB's settings, in one run each with uniform keys:

| | RocksDB's share of the SQL threads |
|---|--:|
| **as it is** | 11.7% |
| index and filter partitions of 16 KiB instead of 4 | 11.3% |
| a hash index in data blocks | 11.2% |
| the clock cache instead of LRU | 11.4% |
| filters that are not partitioned | 7.0% |

Only the last matters, and we left it out. A file of small rows would have a filter of many megabytes, to be read whole at each miss once the
data is [beyond memory](beyond-memory.md).

## What is left

Before the steps of section 4, in the SQL threads, as shares of the whole store's CPU: the kernel 25%, transactions 18% (of which 6 are waits for hot locks), SQL 12%, RocksDB 9%,
and copying, allocation, sockets and the runtime 16%. Apart from the kernel and the locks, no function has 2%. The load generator spends 70% of its
time in the kernel too, and falls from 28 µs a payment to 15 when it is busy, so we left it alone.
