# Trying to break the fixes

Each kind of fix since 97bbc832 went to somebody who had not written it. They read the change, and then had up to half an hour with real processes, beside the released build.
The machine was heavily loaded, so no time here is a benchmark. Each bug that they found is in [bugs/](bugs), or among the [known issues](../README.md#known-issues).

Every one of these tests found something, and most found harm that a fix had done. The usual cause was a new rule that took in more than its author had thought of.

## OKs and IDs on MariaDB, and the recipes

The test compared 1,066 cases of errors that a server rightly clears or handles with a stock server, and found no new difference. Another 34 failed through one lost SQLSTATE.
Of 918 sessions with signals, timeouts, deadlocks, kills or schema changes, 84 were misled, all by another function's handler.
The six recipes, in a pool that resets nothing and in HikariCP, made 44,734 payments on both engines through 34 rounds of faults. None was lost, doubled or halved, and all 27,463 returned IDs read `committed`.
Another 56,309 requests by `DO`, `CALL`, `SET` and batches met 39 rounds of faults with no wrong `aborted`, but about 18,000 batches lacked a payment through a bug of the stock server.
Of 4,356 sessions that were played on both builds, none became `aborted`, 453 stopped being so, and 552 went from `committed` to `unclear`.
It found seven bugs, of which the fixes had caused four.

A second test took the fixes of those. Of 6,000 random sessions each on MariaDB and the row store, all 5,912 payments that followed a recipe read `committed`. Of the others, 22 read `aborted` on MariaDB, as at 97bbc832.
In 28,285 races between a lookup and a payment, through four switchovers and four crashes, no OK lacked its row, no `aborted` had one, and no final answer changed.
None of 1,092 statements with failing functions and others' handlers left half a payment. It found seven more bugs, of which the fixes had caused four.

## Answers, IDs and Synod's own sessions on PostgreSQL

The test sent 7,242 payments in 12 shapes and both protocols through cancels, terminations, timeouts, 131 racing lookups, two cut-offs and two crashes of the primary.
No acknowledged payment was missing, no error denied a commit (422 ended in 08007), and no ID contradicted the rows. None of 400 reads after `synod_wait` was stale, against 10 at 97bbc832.
Seventeen comparisons beside rewrites, freezes, prepared transactions and odd encodings raised no alarm, but a loop of `ANALYZE` did.
Functions that a database's owner had planted never ran in `up`, `verify`, `load`, a backup, a restore, a switchover or the adding of a member.
Clients with `verify-full` logged in after a renewal, a revocation and a new authority. All this ran on PostgreSQL 15. It found five bugs, of which the fixes had caused one.

## Last copies, backups and restores

Three rounds of `create`, `verify` and `prune` ran beside schema changes and switchovers, on each engine, with and without an archiver. All 18 passed, as did six restores.
Six replacements of a dead or live primary under load lost none of 1,816 acknowledged writes. Four ways out after the death of the last sound member all ended with the cluster serving.
Places that 97bbc832 had written on MariaDB and PostgreSQL were verified, pruned and restored. Buckets were not tried. It found six bugs, of which the fixes had caused two.

A second test took the fixes of those, in about 40 scenes. Seven MariaDB archives with views, triggers, routines or events raised no false alarm, nor did those of one adopted and three restored clusters.
Four PostgreSQL restores with `--time` or `--before` were right, and one inside a `DROP DATABASE` was refused. It found five more bugs, of which the fixes had caused three.

## Voids, adopting a store, and moving a PostgreSQL in

The appliers' new check raised no false alarm in 95 shapes of MariaDB table and 482 statements, on three members and in a restore.
Nor did it in two runs of about 42,000 writes and 652 schema changes through 24 faults, or on the row store, where 12,600 writes raced 2,875 schema changes through 12 faults.
Fourteen adoptions of a store that was ahead of every log kept every acknowledged payment.
Fourteen disturbed cut-overs, with crashes, promotions, mixed releases and five members, lost no commit and never had two writers. It found ten bugs, of which the fixes had caused three.

A second test took the fixes of those. Of 30 shapes of dependents, 15 came out as expected, 14 differed, and one could not be set up. No row was seen with other values than it was written with.
Two cut-overs succeeded beside a logical reader and a base backup. It found seven more bugs, of which the fixes had caused or worsened five.
Reading dependents from a statement's words has now failed twice in both directions, and a third patch is unlikely to be the last.

## PostgreSQL's page notes and restarts

Three runs with a cache of 1 MB took 52 faults beside 22,620 payments, with no false alarm, no wrong payment and a passing `verify`. Of those faults, 43 were power cuts on ext4 images, 6 were full disks, and 3 deposed the primary.
The work had two-phase commits, multixacts, truncations, copied and dropped databases, and B-tree, hash, BRIN, GIN, GiST and bloom indexes. A fourth run ended early through a mistake in its checker.
Four more cuts of all members, around truncations of `pg_xact` and `pg_multixact`, raised no alarm. PostgreSQL 16 to 18, files over 1 GB and replication slots were not tried.
It found four bugs, all caused by the fixes. The worst needed no fault: [an SP-GiST index](bugs/postgres-spgist-index-costs-the-rows.md) made sound members give up their rows.

A second test took the fixes of those. No alarm came of six crashes of all members, six switchovers beside lagging slots, seven power cuts beside SP-GiST, or one member's table being cut to 1 GB.
Nine scripts of fixed bugs passed on PostgreSQL 17 and 18. Once, on 18, a member refused one connection just after a restart, for no known cause.
It found one bug, caused by the notes: a failover just after a drop of 1,000 tables took 29 to 39 s with syncs of 5 ms.
It also measured two costs. With 2,000 tables a restart takes 5.4 to 8.2 s, where it took 1.8 to 2.4 s. Replay of a million row locks takes 0.9 s of CPU, where it took 0.5 s.

## Moving a MariaDB in

A cut-over of three members under three writers was killed at 34 successive requests, with 9 crashes of the old server. None of 3,104 acknowledged writes was lost, the sides never overlapped, and a return and a second move worked.
Two moves that began under 97bbc832 lost none of 1,043 writes. The closed server applied all 53 sequences of statements about accounts that the cluster took.
400 random transactions with savepoints were followed exactly, but 400 more with savepoints in a trigger left 12 wrong rows. Transactions of up to 180 MB arrived complete.
Beside about 400 statements about accounts, 6 restarts and 6 crashes, the closed server took 213 of 35,700 attempted writes, all but one from the cut-over's own account.
It found six bugs, of which the fixes had caused two.

## The last changes to IDs and pruning

In 28 shapes of request on PostgreSQL, no foreign `COPY` or `dblink` write read `aborted`. `synod txn` was right for 37 IDs on MariaDB, through a switchover, a crash and stopped stores.
All 24 attempts by the Python recipes got the right outcome. Three scenes of pruning each showed a bug. It found six in all, of which the fixes had caused three.

## A second hour of fresh testers

At bc67e875, three testers had an hour each. [One checked its record](promises-at-bc67e875.md) against the promises, and the others also tried [the earlier leads](leads.md).
With pgJDBC, Connector/J, PyMySQL and four Node drivers, each of 658,175 payments was made once through 470 faults, and none of 614,791 reads was seen to be stale. That tester wrote 16 scripts, and 97bbc832 had each of its finds.
The operator's tools lost none of 68,825 payments through 92 faults, with upgrades, rollbacks and a failing bucket, and 15 restores were exact. About 580 rounds of drops and rewrites raised no alarm about page notes. That tester found six bugs, of which the fixes had caused one.

## Strong reads, the tail, and the end of reordering

None of 23 ways to open or end a snapshot gave a stale read. About 35,000 rounds beside 179 changes of the schema and of accounts never hung, 4,500 logins across failovers succeeded, and 12,000 reads on PostgreSQL agreed by position.
It found eleven bugs, of which the fixes had caused five. Most came of deciding by a statement's text whether it must wait.

## Online changes, events and accounts

The indexes were sound after 24 kinds of `ALTER` beside a writer. Of 23 changes on MariaDB, 19 gave older snapshots the right rows or 1412. None of 29 ways for an event to end stopped a replica.
It found nine bugs, of which the fixes had caused four. Two of those stopped all writes, and came of rewriting a statement's text.

## Aborts, forces, clocks and the PostgreSQL cut-over

Of 13,205 payments that ignored an error beside schema changes and kills, none was half made. Of 84 scripted sequences around an abort, 74 stayed whole. Pruning was only read, and its scripts replayed.
It found seven bugs, of which the fixes had caused or worsened four.

## The second fixes of aborts, reads and partitions

Sixteen failing `RENAME`s, 24 builds of an index on a virtual column, and 24 sequences of IDs all held. It found nine bugs, of which the fixes had caused six.

## A third hour of fresh testers

Three testers had 9ec97122. Of their 19 finds, 97bbc832 has all but one: a refused options file held back PostgreSQL's certificate.

**The core and the upgrade.** No commit was lost, and no members differed, in 311 random faults beside 50,824 payments on the three engines, with mixed builds and on PostgreSQL 15, 17 and 18.
430 random table definitions raised no false mismatch of columns. It found three bugs, each of a power cut that tears a page on PostgreSQL.
Its scripts tear the page themselves, since `Rig.cut_power(torn=True)` did not on that kernel. Tests that rely on it may tear less than they think.

**The record against the promises.** Its own checker and the outside check played 443 faults beside 218,785 acknowledged writes and 729,653 reads. No write was lost, no refused one applied, and no read stale. None of its own 63,610 lookups was wrong.
1,657 schema changes took effect once or not at all, as their IDs said. It found four bugs on MariaDB, two of them among 246 kills at chosen file operations. It also went through [the outside check's excuses](outside-excuses.md).

**The operator's tools and the connectors.** Renewals and revocations cost none of 280 payments, and each of 160 tries with an old key failed. All 146 restores that succeeded beside 87 kills of `create` and `prune` were exact, and five failed aloud.
A replay of `synod tail` gave exactly the rows after 95,539 payments and 18 faults. Django and `psycopg_pool` made each of 42,471 payments once through 97 faults, and 86 of 86 finished `pg_dump`s added up.
It found twelve bugs. Buckets, rolling upgrades and PostgreSQL's cut-over were not tried.

## The fixes after that hour

Each had a tester for about half an hour, and each tester found harm that the fixes had done. None of them ran PostgreSQL 16 to 18.

| Fixes | What held | Finds | Caused by the fixes |
|---|---|--:|--:|
| PostgreSQL's IDs, waits and cancels | 11,585 racing lookups through 22 faults, and two rolling upgrades | 9 | 4 |
| MariaDB's aborts, IDs and binlog | 34,144 IDs and about 7,250 binlog positions through 22 faults | 10 | 6 |
| Cut links and members' changes | 4,150 rows through 36 faults, and 44 interrupted replacements | 8 | 7 |
| Sequences, donors, partitions and the way back | About 90,000 values of sequences through 39 faults and a rolling upgrade | 5 | 2 |
| PostgreSQL's power cuts | 17,540 payments through 111 rounds of torn power cuts | 4 | 2 |
| Crashes at the end of MariaDB's schema changes | 620 changes beside writers, and about 245 kills | 3 | 1 |

The mends of those finds were read, but only two of them were attacked in turn.

## A fourth hour of fresh testers, and the fixes beside it

Three testers had 92187778. [The check of the record](outside-excuses.md#an-independent-check) found no new bug in 29 runs.
The test of the core found [a lost payment after a force](bugs/log-disk-hides-that-a-force-took-writes.md), [a lost router that kept a cut-off primary](bugs/lost-router-keeps-a-cut-off-primary.md), [an archiver that hung](bugs/archiver-hangs-at-a-trimmed-position.md), and [the cause of the fuzzer's failed seeds](sql-fuzzer.md#at-92187778).
The test of the tools found [a void that takes other payments](bugs/void-makes-a-later-cascade-take-other-rows.md), [a restore that hung](bugs/backup-that-ends-in-a-schema-change-hangs-a-restore.md), and [one that preferred a wrong replay](bugs/other-option-keeps-deleted-rows-in-an-index.md) to a confirmed backup. Earlier fixes had caused the last two, and the failed seeds.

The next fixes went to six independent tests, which compared them with 92187778. Each found harm that a fix had done, though every such fix had passed its own script.

| Fixes | The harm | What came of it |
|---|---|---|
| Routers, voids and backups | A void took 6 of 6 unrelated payments | [Undone](bugs/void-makes-a-later-cascade-take-other-rows.md) |
| | One idle session drew ten of ten new readers to its replica | [Undone](bugs/reader-port-loses-every-kill.md) |
| | A damaged segment failed the restore of a sound backup | [Mended](bugs/damaged-log-before-a-backup-fails-its-restore.md) |
| MariaDB's answers | After a refused snapshot, payments got OK and never committed | [Undone](bugs/parallel-dump-of-a-replica-does-not-add-up.md) |
| | A dump with history could not be loaded | [Mended](bugs/dump-with-history-cannot-be-loaded.md) |
| | A `CALL` with a sequence's value as an argument reads `unclear` | Open. [The fix](bugs/declined-call-in-its-own-transaction-reads-committed.md) stays, since it ends a wrong `committed` |
| PostgreSQL's answers | A view that was over 2^31 transactions old got 40001 for good | [Mended](bugs/postgres-old-view-is-refused-for-good.md) |
| | Under a sandbox, servers did not start, or lost files that had been replaced | [Undone](bugs/postgres-superuser-shares-the-members-account.md) |
| | Some right reads get 40001, [behind an exchange of partitions](bugs/postgres-copy-misses-a-swapped-partition.md) or [beside a default one](bugs/postgres-snapshot-is-wrong-after-a-migration.md). A block that [has used `dblink`](bugs/postgres-foreign-payment-commits-after-unclear.md) hears `pending` for its own ID | Kept as costs |
| Moving in, and commands | A followed `ALTER TABLE` filled a column with other values, and a binlog replica differed | [Undone](bugs/follow-stops-at-a-change-in-a-zone.md) |
| | A sound archive failed `backup verify` | [Mended](bugs/restore-of-a-following-cluster-never-takes-writes.md) |
| | The way back refuses a parallel replica that has every commit | Open. [The fix](bugs/way-back-passes-a-retried-replication.md) stays, since it ends a loss |
| Outages | Backups and rebuilds failed near the disk's reserve | [Mended](bugs/postgres-backup-fails-above-the-reserve.md) |
| | Beside 25 wrong passwords a second, 49 of 100 right logins failed | [The delay was undone](bugs/postgres-wrong-passwords-go-unnoticed.md), and the count stays |
| One member's wrong copy | A crash in recovery made members give up sound rows, once all three | [Mended](bugs/crash-in-recovery-makes-a-page-old.md) |
| | Sound backups failed `backup verify` and `restore` | [Undone](bugs/backup-verify-misses-database-options.md) |
| | Without native I/O, a failed recovery with a cache of 8 MiB hung in 13 of 33 runs of a stock server, against 1 of 33 with it | Open |

Two fixes that stay were also incomplete. One session in about 235 [still heard two roles](bugs/recovering-session-outlives-its-role.md), which was mended.
And [a text that pgJDBC cuts](bugs/postgres-call-that-the-driver-cuts-reads-committed.md) still reads `committed` once its first statement is parsed anew, which is open.

Two more changes were undone. [Finishing a `DROP TABLE` with partitions](bugs/void-drop-has-dropped-a-table.md) failed its own test in 3 of 7 runs. And [a change of the SQL fuzzer](fault-test-changes.md) was weaker than the promise.

## What was taken back

Before that hour, five fixes were undone, each because it had traded a refusal, a rebuild or a needless `unclear` for a loss or a wrong answer:
[a write's count as the end of an attempt](bugs/postgres-declined-payment-reads-unclear.md), [preparing a batch anew](bugs/batch-fails-for-ever-after-a-change.md), [blanking torn builds](bugs/postgres-power-cut-amid-an-index-build-costs-the-rows.md), [keeping the rows after `CREATE FULLTEXT INDEX`](bugs/crash-in-a-plain-change-costs-the-rows.md), and a log-only member's vote beside an absent store.

The merge 981176be chose a rebuild's donors more carefully, refused writes beside the log, and had `verify` compare eight settings. It was reverted, since its refusal of `LOCK TABLES` in `mysql` broke a fault test in `holdups`.
By reading, it would also raise a false alarm during a rolling upgrade, could hold a repair up without a limit, and could still copy a donor that it had failed to compare. Those fixes have since been made anew.
