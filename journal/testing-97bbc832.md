# What independent tests found in 97bbc832

The outside check had passed that release. Independent tests then found over two hundred bugs, since its clients never prepared a statement, paid by a function, looked up a declined payment or kept a snapshot.
Each bug has a script, in `tests/known-bugs` while it is open and in `tests/fixed-bugs` afterwards. We kept the scripts as they were written, and did not port them to Rust: each had been seen to show its bug and to pass its control, which a port would have had to earn again.

Three further tests then took the core, the operator's tools and the clients' record, for 35 to 45 minutes each, on a machine with load averages of up to 230. They found 12, 17 and 13 more.

## What held

| Test | Result |
|---|---|
| 292 rounds of random faults on all engines, with log-only members, standbys, wiped disks and jumping clocks | All 251,729 acknowledged payments survived. Writes once stopped for 12.1 s, with both stores restarting |
| 135 failovers, restarts and rebuilds of PostgreSQL at the ends of WAL pages and segments | No fault |
| Killed replacements and backups, lost disks, prunes on a full disk and a forced promotion, on each engine | None of 11,116 payments was lost, and 12 restores matched the record |
| 12 records by three checkers, with 313 faults, 178,633 writes and 511,037 reads | No acknowledged write was lost, no refused one applied, and members ended equal. With that test's scripts, 60 promises held and 23 broke. The others were not checked |
| Four drivers for Node, with pipelines, batches and `LOAD DATA LOCAL` | No wrong answer |

Buckets, fleets, certificates, upgrades, Connector/J 3 and Debezium were not tried.

## What came of the earlier tests' leads

These became scripts:

| Lead | Script |
|---|---|
| `pg_multixact` has no checksum | `postgres-damaged-multixact-undoes-a-payment` |
| An index entry is marked dead for an unchosen deletion, which had seemed harmless | `postgres-unchosen-delete-hides-a-row-from-its-key` |
| `log_min_messages` hides damage; `_init` files are not counted | `postgres-quiet-log-hides-a-damaged-page`, `postgres-missing-init-file-is-never-noticed` |
| A deletion misses its index entry on a member with other options | `other-option-keeps-deleted-rows-in-an-index` |
| A store dies before it has narrowed its mismatch down | `store-that-dies-in-a-dispute-stops-writes-for-good` |
| Four full and three log-only members get stuck | `log-only-member-that-returns-first-blocks-all-votes` |
| A restart makes the old MariaDB follow again; two cut-overs at once | `restarted-old-server-follows-the-cluster-again`, `woken-cut-over-reopens-the-old-server` |
| An old PostgreSQL has `synchronous_standby_names`, or a role `synod_store` | `adoption-satisfies-the-old-servers-synchronous-commits`, `adoption-makes-a-strangers-role-a-superuser` |
| `archive_mode` and a switchover; `pg_dumpall` | `switchover-leaves-a-gap-in-postgres-own-archive`, `loading-a-dump-locks-the-operator-out` |
| Abandoning a force | `interrupted-force-takes-writes-that-abandoning-loses` |
| A rebuild from a PostgreSQL standby | `postgres-rebuild-takes-a-standbys-wrong-row` |
| A frozen primary's session answers in the next epoch | `session-outlives-its-primary` |
| A failed preparation keeps the ID; a procedure spends the one that it returns | `unprepared-write-keeps-its-id`, `procedure-spends-the-id-that-it-returns` |
| pgJDBC splits a batch; `postgres_fdw` commits first | `postgres-split-batch-reads-committed`, `postgres-foreign-payment-reads-aborted` |
| A `CALL` passes the gate; a wait there has no limit | `call-counts-an-unchosen-row`, `read-at-the-gate-ignores-its-limit` |
| Choosing a dropped database; `NOPAD` prefixes; an event's open transaction; partitions | `dropped-database-can-be-chosen`, `nopad-unique-key-hides-a-row`, `one-time-event-drops-its-open-work`, `snapshot-loses-rows-after-a-swap` |

These were seen by hand, mostly once, and have no script:

- A zeroed page of `pg_commit_ts` gives NULL for a commit's time. A torn page in a file that a switchover has orphaned costs a sound member a rebuild.
- A disk that fills at once, or runs out of inodes, ends every log node. They recover once they are started again.
- An ID reads `committed` for `UPDATE t SET b = b` on the row store.
- An adoption leaves the old server's logical slots behind without a word. Each `member add` without a number adds a learner.
- Voiding a middle part of the row store's large transaction took 14 voids, and no part was ever served.

These held, or could not be repeated: wrong clocks in 123 rounds, a full `/dev/shm`, the steps for logs that contradict each other, forces beside an archive, killed backups, `OPTIMIZE` beside a temporary table,
14,327 values of sequences through 14 crashes and switchovers, too many entries in an index on `LEFT(text, 20)`, and a MariaDB member that calls its rows damaged beside `CREATE` and `DROP`.
A second member that passed `/health/primary` was the checker's mistake: it had held a short epoch that no client saw.

Not tried: the exact limits of size, OIDs that wrap around, a large `NOTIFY`, the SQL fuzzer's old seeds, the row store's collations, binlog readers at voids and forces, and events in a rolling upgrade.
