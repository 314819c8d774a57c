# Round trips and reads on MariaDB

Most applications send one statement at a time, and read more than they write. The aims were to be ahead of the best peer on `FOR UPDATE`, on sysbench and on an ORM's service,
to make twice its prepared payments and three times its calls, and to make three tenths of a plain server's reads on 64 connections and half with more. **The one sitting so far shows none of them met.**

## The sitting

Each figure is one closed loop of 2 s, or 3 s for sysbench, on 32 virtual cores of an AMD EPYC of family 25. The rows are those of `bench/run`, and every payment was checked.
A switch that was not kept turned the changes off in the running cluster. Synod also had the two parts that were dropped later.
**The host took up to a third of the cores, mostly during Synod's runs.** Brackets give the seconds that it stole during the line's runs, so only the first two lines compare fairly.

| A second | Connections | Changes off | On | Galera | Semi-sync | One plain server |
|---|--:|--:|--:|--:|--:|--:|
| `for-update` | 16 | 2,412 | 3,156 (1) | 3,830 (0) | 2,440 (12) | |
| `prepared` | 16 | 3,022 | 3,922 (5) | 2,336 (1) | 1,763 (0) | |
| `for-update` | 64 | 2,499 | 3,792 (17) | 1,892 (2) | 2,314 (0) | |
| `prepared` | 64 | 2,670 | 3,122 (25) | 2,554 (0) | 1,792 (0) | |
| `call` | 128; Galera 32 | 6,625 | 6,500 (40) | 4,095 (0) | | |
| `orm` | 64; Galera 32 | 14,688 | 17,728 (30) | 38,132 (1) | | |
| `orm` | 256; Galera 128 | 20,498 | 20,645 (28) | 33,012 (1) | | |
| `oltp` | 64 | 4,178 | 4,538 (5) | 5,262 (0) | 2,701 (35) | |
| `oltp` | 128 | 4,522 | 4,004 (9) | 3,136 (27) | 4,115 (25) | |
| `reads` | 1 | | 1,337 (1) | | | 5,716 (0) |
| `reads` | 64 | 30,589 | 30,501 (30) | | | 138,631 (16) |
| `reads` | 256 | 58,062 | 65,160 (46) | | | 282,234 (3) |
| `reads` | 1,000 | 53,924 | 47,418 (56) | | | |

The peers' reads are not confirmed by anybody. `synod load` now uses more threads for these shapes, so the figures do not compare with [earlier ones](mariadb-hot-rows.md#lanes).

## Each change by itself

| With all but | `for-update`, 16 and 64 connections | `prepared`, 16 and 64 | |
|---|--:|--:|---|
| (nothing left out) | 3,156; 3,792 | 3,922; 3,122 | |
| [The gate by row](gate-by-row.md) | 2,446; 1,171 | | Kept |
| Spinning for the next request | 3,087; 1,614 | 3,497; 2,649 | Kept |
| Spinning at the gate | 3,218; 2,750 | | Dropped |
| [`BEGIN` does not wait](late-confirmation.md) | 2,934; 3,069 | 3,238; 2,889 | Kept |

The figures for 64 connections swing with the stolen time, so we went by those for 16.

**Spinning for the next request.** A session whose rows others wait for polls its socket for up to 400 µs after each answer, so its rows are not held while its thread wakes.
It draws on the lanes' spare cores, so nobody does this below 11 cores. A client that is further away gains nothing, and the spin is then wasted. That cost was not measured.

## What limits them

- **`FOR UPDATE`.** The hottest account is in about an eighth of the transfers, so at 3,156 a second each holder has it for 2.5 ms. That is one round of the log for its last writer, four round trips, and at times a wait for the other account.
  The peers hold it through the same steps, and Galera's round syncs on one node only. So this shape can be ahead only by a shorter round.
- A batch leaves at once only while fewer than four commits are in flight, and otherwise within 300 µs. Sending it at once for a waiting reader could so gain an eighth at most. That is not built.
- **Reads.** A lone strong read took 750 µs, and a plain one 175, so a confirmation took about 570. Rounds do not overlap, so in a closed loop a read takes about two.
  A session also sleeps twice for each read, where a plain server's sleeps once. On four crowded cores, switching and waking were over a third of the primary's samples.
  Running the read at once, and leaving its answer for another thread to send, would save that sleep. It is not built, since it needs its own handling of TLS, of errors and of pipelined requests.

## Sessions that wake each other

One task wakes all sessions of a round before it begins the next. We guessed that this was much of a round, so in 2d6696f6 it woke two, and those woke the rest. That is the only change that touches the `reads` lines above, and they show no clear gain.
On four crowded cores it lost all six alternating pairs. With 64 connections a read took 108, 94 and 96 µs of the primary's CPU against 91, 82 and 77. With 512 it took 155, 121 and 133 against 112, 105 and 87. So it went.

## A second reading

A reviewer who wrote none of this froze both followers' log nodes under a long lease, and read what the primary then sent. The tables were small.

**What broke.** [A prepared statement that opens no table was answered](bugs/prepared-statement-outran-its-refusal.md) after its confirmation had failed. That was the only kind of stale answer in about 100 trials.
They also covered cursors, triggers, errors, `COMMIT AND CHAIN`, `autocommit` off, resets, user variables, and writes that change nothing.

**What held.** Of 61 trials that rest on an unchosen commit, 60 were held back, while two reads of other rows were answered:

- Eleven types of primary key, among them `DOUBLE` with -0, `BIT`, `UUID`, prefixes, and UTF-16 under a collation.
- `COUNT(*)`, `MIN`, `MAX`, `EXPLAIN`, cursors, `HANDLER`, `SKIP LOCKED`, and queries meant for batched joins, index merge, pushed conditions and a spatial index. Their plans were not looked at.
- System versioning, a move between partitions, keyless and renamed tables, unique keys by prefix and by hash, and a function that swallows a duplicate.

The other was `AUTO_INCREMENT` in `information_schema.TABLES`, which shows uncommitted inserts too.
By reading, a collision among the last writers only lengthens a wait, and a reordered request passes the same gate. Neither was tried.

**Rough edges without a majority.** A `ROLLBACK` after a lone `BEGIN` gets 1205, and its transaction can then no longer commit. `SHOW STATUS` there gets 1205 too.
A prepared `COMMIT WORK` is rolled back with 1317, and a trigger's `SIGNAL` can give 1969, where 1205 would be clearer. A write's "0 rows" can precede the 1205 of a `COMMIT` in the same request.

**Under faults.** The stories of seed 1 and the races of seed 2 held before the fix and after it. So did soak seed 1 before, and seeds 2 and 3 after, with six episodes each.
