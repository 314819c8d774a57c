# The fault harness on PostgreSQL

[The harness](fault-harness.md) judges clients' records against a replay of the log. [PostgreSQL's log](postgres.md) holds WAL, so `synod tail` shows no rows to replay.
Its primary can also show a commit before an earlier one, so a read there need not equal the log at any position.

## The design

**The checker infers the rows** (`check/inferred.rs`). An entry belongs to the transaction that was given its ID. Its changes are what that client asked for, done to the rows as the earlier
entries left them. All the usual checks then run. This is not circular: the order and the set of commits come from the log, and the reads and every member's final rows must equal the result.

Every payer therefore asks for an ID. The probes do not, which keeps commits without an ID under test. They only insert rows of their own, and are placed by the position that they report.
One that has no position either is judged by the final rows, with which its answer, all members and all reads must agree.

**Reads on the primary are judged row by row** (`check/visibility.rs`). Each row must be an agreed version, and no transaction may be seen in part. No acknowledged commit to those rows may be missing,
and no row may be older than its member has shown before. `synod_wait(0, 0)` gives each read a lower bound, and one session in four also asks for the upper bound. The others do not, because that call waits for
the log by itself and would hide a broken gate. A replica's read must still equal the log at one position.

Two other ways were considered and not built. Decoding the WAL would put the layout of heap records into the checker, for each major version. Checking only the final sums and payments would not catch a stale or torn read.

- There is no `synod verify` yet, so every table is read on every member, by itself and through its key. Even the places of the rows must match.
- There is no `synod load` either. In the scenarios, 64 sessions of the harness pay instead.
- Freezing a whole member freezes its server too. Freezing only its store lets the server run on. A kill hits the store, and the server must then end by itself.
- The servers run with `deadlock_timeout = 10ms`, a small `max_wal_size` and frequent vacuums.
- The server has another account, so the shim now lives in a temporary folder that it can reach.

## The checks can fail

`checker_without_rows.rs` spoils a sound history in about thirty ways. Five bugs were also planted in the library, each for one run of six episodes. The last three were edits that were not kept.

| Planted bug | Seed | What broke |
|---|--:|---|
| No gate | 3 | Durable 33 times, Agreed 69, Fresh 32, SameRows 3, Isolated 1 |
| A barrier that gives up | 3 | SameRows: two members diverged |
| `synod_wait` returns at once | 3 | Minimum, 3,005 times |
| Reads are not confirmed | 1 | **Nothing** |
| A recovering member admits clients | 1 | Only Recovers, in the second episode |

The likely reason for the miss is that a read also waits for all WAL so far, and under this workload a deposed primary always has some that will never be chosen. It would take a run with idle writers,
above all once the gate waits less.

The last row does not count as a catch. Two members were still recovering after 90 s, with two clusters on four cores of a busy machine, and their output was not kept. That seed keeps only 2 MiB of log,
and a rebuild takes about 20 s, so the log may have outrun them. It did not happen in the three finished runs of that seed without the bug. **It is unexplained.**

## The runs

All ran on PostgreSQL 15.20, two at a time on four cores. Odd seeds have three members and even ones five. A star marks `--privileged`.

| Build | Seeds, with their episodes | Faults | Commits | Result |
|---|---|--:|--:|---|
| 671c9fdf | 1 (6) | 2 | 24,132 | Failed: the first two bugs below |
| With those two fixed | 1 (6), 3 (6), 2\* (12), 4\* (12), 5\* (14), 7\* (14), 8\* (16), 9\* (16) | 165 | 93,965 | Held |
| The same | 12\* (16) | 23 | | Failed: the third bug |
| With all five fixed | 1 (8), 2 (6), 3 (6), 12\* (16) | 58 | 25,843 | Held |

Seed 12 damaged other files the second time, so only the bug's own test shows that it is fixed. CI plays seeds 2 and 3, which took 109 s one after the other.

| Scenario | Result |
|---|---|
| `failover`, three trials each at 1,000 a second | Held. The worst gaps were 395 ms after a crash, 985 ms in a freeze and 825 ms when cut off |
| `full-disks` | Held |
| `stale-primary` at 1,000 a second | **Fails,** see below. In both variants the old primary answered none of its 60,000 transactions, and no other check failed |
| `returning-primary`, and the other scenarios | Not run |

The first try of `stale-primary` broke off: logging 1,000 sessions in took so long that the first met the limit on idle transactions. That limit is now raised for it.
With the sixth bug fixed, the variant that freezes the store held, with 222,474 lookups. The other was stopped before its verdict.
The stories held in one round on three members. The races and the SQL fuzzer do not run on this engine.

A story now reads from a deposed primary after the load has stopped. At first it missed the planted `no-confirmation` too, and we blamed vacuum. So did a read by a key, and playing the story twice changed nothing.
Such a read should not have waited for the WAL at all. It did because outside `BEGIN` its tag comes after the end of its transaction, which made the gate forget the row. With that fixed, the story got the stale row in both of two plays.

## What was found

1. **A committed payment's ID read `aborted`,** if its session had just rolled a failed block back. That hit 174 payments in the first run. Fixed.
2. **No rebuild ever ended,** because the gate dropped a WAL sender's messages. Fixed.
3. **[A damaged page was never repaired](bugs/postgres-damaged-page.md).** Fixed for pages that are read. A file that is cut short still loses rows in silence.
4. **An unused ID read `committed`,** if its session had a temporary table. Found by reading, and fixed.
5. **Any user could stop all writes** by asking for debug messages. Found by reading, and fixed. Status said healthy throughout, and would again after a deadlock of that kind.
6. **[A lookup on a busy replica could be cancelled with 40001](bugs/postgres-lookups-cancelled-by-replay.md),** which is why `stale-primary` failed.
7. **[A replica could call a commit `committed` before the primary showed it](bugs/postgres-replica-shows-a-commit-first.md).** Found by reading, and fixed.
8. **A replica's session went on answering after its store had died,** if the postmaster was frozen. `a_store_ends_what_is_left_of_its_last_server` failed on that in four runs of five on busy cores.
   A standby now checks that its store is alive before each answer, at the cost of one `poll`.
9. **An unused ID read `committed` after `DISCARD ALL`,** if the session had a temporary table, so a pool's reset confirmed a payment that was never sent. It was found by reading the fix of the fourth, and a test failed on it.
   `DISCARD TEMP` had the same fault, and [one fix](bugs/postgres-id-names-a-discard.md) now covers both.

**The damaged files of CI's two seeds prove little.** In four runs, each one of a store's lay in a template database, which no client reads. A truncated table of the payments would fail the run.

## A second reading of the gate and the store

It found [four ways past the gate](bugs/postgres-four-ways-past-the-gate.md). These parts were only read, and no fault was found in them:

- **The barrier's `wal::finished()`.** The server waits for the same locks before it writes, so this is never short of what it asked to write. All beyond it is written as zeros.
  It lies inside a record only at the end of a page, and that record then lacks its next page.
- **A newer version that `FOR UPDATE` or `UPDATE` meets.** The first notes the version that it locked, and the second counts as having seen all WAL. Pruning leaves a live row's xid alone.
- **Commits that flush first,** such as a prepared one, have no LSN in `pg_xact`. The barrier has made them chosen before they show.
- **Turns.** The keeper ends each within about 100 looks, and a wait ends with the term or the store.
- **The wait for hidden commits, and giving a snapshot up during a lookup.**

A transaction with an xid is still confirmed only once. On MariaDB, every transaction is confirmed only before its first statement.

`postgres::gate` once got a forbidden answer. One guess was that the store still ran just after its SIGSTOP, but `freeze` waits for every thread.
The test then chose its reader's member before it made its tables, so a change of primary would have left that reader on a replica. That fits, but is not proved.

Two changes to the store came of the reading. Neither has a test:

- The census could count `pg_xact` by a checkpoint whose control file was not yet durable. After a power cut, replay from the checkpoint before would blank pages for a moment, and a sound member would be rebuilt. The census now syncs that file first.
- A restore or an adoption waited for ever for a standby that lacked WAL. It now fails once replay has not moved for 30 minutes. A limit on the whole wait would refuse large databases.
