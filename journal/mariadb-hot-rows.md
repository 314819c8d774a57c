# Hot rows on MariaDB: queues by row, outside InnoDB

With early commit, a row is locked only while its transaction runs. The hottest account is in 18% of the double-entry Zipf payments,
so 30,000 a second leave each of its holders **182 µs, hand-over included**, and 20,000 leave 275.

**The aim was 20,000 at a p99 of 10 ms, and it was missed: the cluster held 8,000 for 60 s, at 7.6 ms.** With the inserts first it held
11,000 for 25 s, at 8.4 ms. Neither came from a search, but 10,000 and 12,000 both failed. [Later searches](#the-main-number) found a median of 8,200.

Unless it says otherwise, a figure is one run of 2 or 3 s, in a closed loop of 256 connections. Three members and the client shared 32 virtual cores of an
AMD EPYC of family 25, with `bench/peers/innodb.cnf`. Every payment was checked. Equal runs differ by about 4%. A star marks a sitting in which the host took two to five cores.
a7bce0e6 has the switches.

## The main number

These are all the searches, in order, by `bench/run --rows main --runs 1`. The three systems took turns on 32 virtual cores of an AMD EPYC of family 25, with the script and load generator of c7bfe9b4.
No search failed its checks. [runs.txt](../bench/results/runs.txt) has the whole lines.

| | c7bfe9b4 | 0f3f3aec, before early commit | Galera |
|---|--:|--:|--:|
| The search began at | 8,500 | 2,000 | 2,200 |
| **Held p99 ≤ 10 ms for 60 s** | **8,610, 8,200, 7,440** | 2,670, 2,540, 3,240 | 2,200, 2,200, 2,800 |
| p99 at that rate, ms | 9.0, 8.1, 5.9 | 5.6, 4.8, 9.3 | 6.7, 5.8, 9.0 |
| Held for a probe of 2 s | 9,040, 8,200, 8,610 | 3,580, 2,540, 3,240 | 2,940, 2,940, 2,800 |
| Closed loop | 10,500, 8,948, 9,484 | 3,959, 3,510, 4,218 | 3,128, 3,499, 3,358 |
| The primary's CPU for a payment, µs | 764, 775, 752 | 1,965, 2,043, 1,744 | 1,078, 930, 986 |
| Stolen by the host, s | 10, 2, 2 | 4, 1, 0 | 7, 13, 1 |

- The median is 3.1 times the old build's and 3.7 times Galera's, and the worst run is over twice the best of either. That is the gain of all changes between the two commits together.
- It is far below 30,000. But one plain MariaDB without replicas made only about 12,600 a second in a closed loop on this kind of machine, so most of the gap is the server's own.
- Galera's two low searches are those in which the host took most. Against its best, the median is 2.9 times as high.
- The third search of c7bfe9b4 fell from 8,610 to 7,440, where its p99 was only 5.9 ms. That suggests that [a bad second](#the-tail) ended the higher rates, but their output was not kept.

## The roofline

| | payments a second |
|---|--:|
| One plain server, which syncs each commit and has no replicas: 16, 32 and 256 connections | 9,603, 12,633, 10,126 |
| **Synod**, in four runs | 10,082 to 10,517 |
| The plain server with the inserts first, on 32 connections | 16,818 |
| **Synod** with the inserts first. Before replicas regrouped their rows, it made 11,940 | 15,850 |

So on this machine Synod makes four fifths or more of what a server makes alone. The hottest row is held for 440 µs, and 85 more pass until
the next holder has found it. With the inserts first those are 250 and 85. A commit's turn lasts 21 µs, and the hot holder waits about 20 for it.

The rest is the server's own work on three or four statements. Confined to one core, with no conflicts, the primary takes 429 µs for a payment, and spread over 32 cores it takes
670 to 800. A prototype held the row for 163 µs on a newer processor. This code has not been measured on a quiet machine of that kind.

## Lanes

Early commit alone made 6,742. Offered 8,000 over 1,000 connections it fell to 5,218, and the commit's turn grew from 21 to 72 µs. We take that to be InnoDB's
work on the long queue of the row that it releases. It also hands the row to a sleeping thread.

The prototype read each request's text, and admitted it to all of its rows at once. That serves only one shape of SQL. [The lanes](../crates/engines/mariadb/provider/src/admission/lanes/mod.rs)
use only the key that the handler is asked for. The price is that a waiter may hold other rows. So whoever has a wanted row goes first, which keeps the hottest
row from waiting in a cooler one's queue. The two designs were not run side by side. With 85 µs of 525 between holders, text has little left to gain there.

| | without lanes | with |
|---|--:|--:|
| One request | 6,742 | 10,254 |
| One request, 8,000 offered over 1,000 connections | 5,218 | 8,000, at a p99 of 6.6 ms |
| One `CALL`, 128 connections | 9,538 | 11,782 |
| Prepared statements, a round trip each, 128 connections | 3,834 | 3,883 |
| Round trips with `FOR UPDATE`, 128 connections | 1,338 | 1,446 |
| Transfers to one account, 64 connections* | 2,544 | 2,892 |
| Uniform and prepared, where the first has no permits either* | 10,609 | 10,377 |
| All on 8 cores; all on 4 | 5,534; 2,315 | 6,874; 2,838 |

Round trips gain next to nothing, since the row then waits for the client. After `FOR UPDATE` it also waits at the gate, for a round of the log.

**Overload.** Offered 21,000 a second over 1,000 connections for 8 s, the cluster made 9,694, which is 93% of the 10,479 just before. In another sitting it made 10,700 of 20,000, against 10,254. It never failed over.

### Each part by itself

| | a second | the primary's µs | |
|---|--:|--:|---|
| No lanes; the same with 12 permits in place of 32 | 6,742; 8,606 | 781; 704 | |
| Lanes in which every waiter sleeps | 9,273 | 674 | |
| Two waiters spin for up to 500 µs, and yield meanwhile | 10,254 | 782 | The yields were over a tenth of the profile |
| **They spin without yielding** | 10,799 | 790 | Kept |
| One spins, and yields | 10,694 | 692 | As good here. Two stay for holds that are shorter than a wake-up, which is only reasoned |
| The urgent do not go first | 10,492 | 736 | The same rate, but 2,175 waits moved to InnoDB in place of 1,339 |
| 12 permits; 8 | 10,014; 10,603 | 767; 772 | See below |
| Spinning for 1,500 µs* | 8,961 against 9,162 | 969 against 804 | It lost (a09ec70b). Prepared statements gained 5% for 19% more CPU |
| Spinning on 8 cores; on 4 | 6,574; 2,810 | | Sleeping made 6,874 and 2,838, so nobody spins below 11 cores |

With the inserts first, 12 or 16 permits were ahead of 32 by 3% and by 18%*, and at 11,000 a second they had a p99 of 7.1 ms against 8.4. 32 stay, since a transaction keeps its permit while it reads from disk, and that was not measured.

### Why it is only advice

No detector of deadlocks sees a lane, so three rules move a wait into InnoDB. Each has a test that hangs or fails without it.

- A transaction with a wanted row never sleeps. That covers every circle among rows that were locked by key.
- Nobody sleeps behind a holder of the baton who has not got the row. The waiter may have locked that row already, through another index or a foreign key.
- A waiter gives up if the row stands still for 50 ms. That limit doubles up to 200 ms while the queue moves, and a whole wait lasts a second at most.
  It was 20 ms at first, and hiccups of about that length then sent 340 waiters into InnoDB in one run of 8 s.

So a deadlock that runs through a gap or a foreign key can be found up to 0.4 s late, a `KILL` can be noticed 0.2 s late, and `innodb_lock_wait_timeout` can run a second over.

## Wrong guesses

| We thought | What came of it |
|---|---|
| Our hooks are much of the hold | On two crowded cores our library was 13% of the primary's samples, the runtime and the spinning included. No hook had more than 0.25%, and the search for versioned columns was not among our first 40 functions. Nothing was cut |
| The hot holder waits for the commit's turn | Letting it go first made 10,149 and 10,323, and lost 6% on 8 cores (38752049) |
| The one thread that wakes chosen commits is full | It was under a fifth busy. Four threads (10ee132b) made 10,548 against 10,289 with the inserts first*. Two other pairs favoured four by 14 and 19%, but so did the stolen time |
| Cold cores are the cost, so a few polling threads should run all requests | As a stand-in, sessions were confined to 12, 8 and 4 cores: 11,798, 9,784 to 10,301, and 6,386. A sixth at best did not justify running whole statements on borrowed stacks, so such threads were not built |
| Halted virtual cores are the cost | A busy loop of the lowest priority on every core cut the rate to 771. We did not find out why, and the build still yielded as it spun |
| The server's options matter | `innodb_sync_spin_loops = 200` made 10,310. No table statistics and no table locks made 10,771. One purge thread, no recalculation and huge pages for `malloc` made 11,210. The two gains are small, and change more than speed, so the defaults stay |

**Moving the inserts ahead inside the provider was not built.** It can gain no more than `--inserts-first` does, which is a half in a closed loop. No client may be able to tell, so after any error or warning it would have to
roll back and run the request again as it came, under the same ID. The manual recommends that order instead. [It was built later](mariadb-reordering.md), and runners were tried.

## The tail

At 8,000 a second for 60 s, most seconds had a p99 of 6 to 8 ms, and two had 45 and 47. A build that was not kept timed each change of a row, each growth of a file and each `fdatasync` of the primary's.

- **It is not the sync after a file's growth,** as it was for the prototype. On the quiet host no such call took 4 ms. Leaving the sync out made a p99 of 7.4 ms against 7.1.
  Putting it off would also be unsafe: InnoDB may count it as the sync of pages that it wrote earlier, and reuse their doublewrite copies.
- After the warm-up no change of a row took over 7 ms, and none took 4 ms in a bad second.
- One bad second came after about 200,000 payments in each of four runs, at two rates, with a p99 of 45 to 136 ms. **Its cause is unknown.** The log's third segment ends near there, but the others ended unnoticed.

## Payment numbers

Each thread of `synod load` still numbers its own payments. In an open loop the numbers rise with time anyway, for every system, so a shared counter would change only the closed loop.

## A second reading

Someone who did not write the lanes tried to break them, and found no bug. Three members shared four crowded cores. The scenes ran twice: once as built, where nobody spins on so few cores, and once with two waiters forced to spin.
They were played by hand, and are not among the tests.

- **Keys.** 40 sessions locked two rows of each of eight tables in random order, for 30 s and at three levels of isolation. They used partitions and subpartitions, index merges, joins, a stored function, `HANDLER`, `NOWAIT` and `SKIP LOCKED`.
  The keys were spatial, prefix, hashed, extended, descending, `FULLTEXT` and foreign ones. There were about 2,700 deadlocks a run. No transaction took over 1.3 s, and each table's sum was that of the acknowledged changes.
- **Interruptions.** A `KILL QUERY` or a `max_statement_time` that came 20 ms into a wait ended it at about 50 ms, when the waiter woke by itself. `SHOW EXPLAIN` was answered then too.
- **Faults.** 400 sessions queued for three rows through five schema changes, `LOCK TABLES`, a `KILL` of each, two switchovers and three pauses. Those froze both other log nodes, the primary's own, and the whole primary. No link was cut.
  All 24,456 and 10,012 acknowledged payments were there with the value that their client had read, no refused one was, and the members agreed. Writes never stopped for over 1.6 s while a majority ran.
- **The new mode.** Apart from the lanes, each test of a table's mode asks whether it is one of the plain ones. So snapshots and the gate treat `Exclusive` as they treat `Locking`.

The second run of faults fell from about 600 payments a second to under 20, and one payment took over 20 s. We suspected that each holder sat out a lane's 50 ms. But the holders were waiting for the log, at the gate after a `FOR UPDATE`,
and the waiters were inside InnoDB. The same processes made about 500 a second once the cores were less crowded.

`synod load` still counts latency from when a payment was due, retries and preparing included. Its check failed, as it should, when a payment was deleted during a run of calls, of prepared statements, of inserts first, or with reads.
With `--read-percent`, an answered read also ends the *longest gap*, so such a run does not measure how long writes stopped.
