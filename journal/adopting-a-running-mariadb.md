# Adopting a running MariaDB server

## The problem

`--adopt BACKUP` took nothing that came after the backup. So writes had to stop for the backup, its checks and its transfer, which is hours for 2 TB.
The aim was at most 5 s, with no transaction lost or applied twice if the new cluster fails over meanwhile, and a way back.

## Who applies the old server's binlog

Only the third option was built. The first two were judged by reading.

| Option | For | Against |
|---|---|---|
| The primary runs `START SLAVE` | Parallel appliers, and no event to parse | The provider would have to start and stop those threads with each term, and treat them as a third kind of session in every check. Their position is not a row that reaches the other members by default. Every member would hold the old server's password. A transaction over the size limit would stop it for good |
| A client turns the rows into SQL | Needs no privilege | Triggers would fire again, and each type needs an exact literal |
| **A client sends the events in `BINLOG` statements** | An ordinary session, so every rule and the check of write sets apply. No new hook. No trigger fires | One thread applies all rows |

Each batch also updates one row, the *mark*. That update fails unless the mark is where the sender thought, so any number of followers may run, crash and retry.
The mark can stand inside a transaction, so one over the cluster's limits is applied in parts. Only a reader of the new cluster, before the cut-over, can notice.

A schema change cannot commit together with a row. Its ID from `synod_txn_id()` is stored in the mark first, and a later follower looks that up.
One that fails without effect reads `void` while the cluster follows. One that fails halfway reads `committed`, so its sender takes the ID out again. If it dies just then, the change is passed over, and the comparison reports that.

The mark is a file and an offset, since a backup and a snapshot both give those exactly. It also has the last GTID, which the binlog must have at that place. So another server, or a binlog that was reset, is refused.

## Keeping other writers out

The primary refuses every account but the follower's while the mark's table exists. It looks for that table's file until it once finds none, so an ordinary cluster pays one atomic load a commit.
`read_only` would have let privileged accounts through, and the router takes it for a replica. A key in the configuration would need a restart of every member inside the 5 s.

On the old server `read_only` alone fails in the same way, and a restart forgets it. MariaDB cannot persist a variable, but it does persist a locked account. So the cut-over locks all but its own, and refuses if anybody else uses that one.

## The comparison

The follower stops at the place of a snapshot of the old server, the cluster takes its own, and the follower goes on. Both are read for 2 s, and then renewed.
So no snapshot grows old, a failover costs one such round, and nothing but the sequences is compared while writes stand still. A stock server lacks `synod_sum`, so both hash each row with `MD5`.

## Figures

`bench/adoption SYNOD 3000 8` on 32 cores, with three members and double-entry Zipf payments, in alternating runs. The host stole 126 s of processor time in the very last, and none in the others.

| | Payments followed a second | Writes stopped | Whole cut-over, 1.3 million rows |
|---|---|---|---|
| Each statement as it was logged | 7,343, 7,316, 7,462 | 0.07, 0.05, 0.06 s | 6, 5, 5 s |
| A batch's statements joined, so that tables are opened once | 12,436, 12,562, 4,030 | 0.06, 0.06, 0.11 s | 4, 4, 12 s |

That is 80 µs a payment, and one of a replica's appliers takes about 70. So one session has little more to give, and 30,000 a second would need several.
The comparison uses one thread on each side. At its rate ten billion such rows would take nine hours, which was not tried.

## What failed

- **A schema change ran twice.** The server's answer to `BINLOG` lacks the flag that more answers follow. The client took it for the end of `BEGIN; UPDATE ...; BINLOG ...; COMMIT`, and from then on read every answer late.
  Rows were still right, because the server checked the mark. My first guess was a wrong answer of `synod_txn_status()`. Now `BINLOG` always ends its request.
- **A sequence's row in `BINLOG` crashes the server,** in `Rows_log_event::update_sequence`, and each retry took down the next primary. Steps are now sent as `SETVAL()`.
- **`SET GLOBAL read_only` as the first step timed out** in one of four runs. My reading: it waits for a statement that waits for a row, whose holder it has just blocked. It now comes after the sessions have ended.
- **The end of a closed server's binlog moved,** soon after a new file was begun, and the cut-over took that for a write. It now goes by GTIDs.
- **`ALTER USER ... ACCOUNT LOCK` rewrites the account's whole entry,** so after one cut-over was given up, the next found a difference. The entry is now edited directly.
- **An update of a system-versioned row got 1205 for ever,** since an event's time has whole seconds, and so lay before the row's start. Rows from `BINLOG` are now taken as logged, as are their stored generated columns.
- `tx_read_only` also stops a replica's applier, so the way back begins by turning it off.
- **An old server that was killed just after the cut-over had lost its `gtid_slave_pos`,** in one run of five, since it did not sync its commits. My first fix, `FLUSH ENGINE LOGS`, does nothing on such a server. The cut-over now turns the syncs on.

## Second reading

The manual's commands worked as written. [Five faults](bugs/cut-over-with-different-rows.md) were found and mended, and `synod up` no longer says that a following cluster takes writes. These trials found nothing:

- 32,000 random statements on 16 tables with cascades, triggers, partitions, hashed keys, no keys, generated columns, versions and a sequence. Three quarters were a backlog from three sessions, so that they were joined. The rows were the same on the old server and all three members.
- Bulk inserts without checks, a session with minimal row images, invalid dates, and an old server in a named zone.
- Killing the primary during the final `DROP TABLE` (four times), all members (once), and the primary during the closing (once), under one writer. The cluster had as many rows as were acknowledged, or one more. The last reopened the old server, and a second run finished.
- A member without rows answers the follower's login with 1040, so that is not taken for a finished cut-over.

A configured user lacks `BINLOG REPLAY`, and so cannot reach the checks that `BINLOG` rows skip.

With the check of the mark removed, the test of payments still passed, probably because a duplicate key stopped each repeated batch. `two_followers_apply_a_row_once_...` uses a table without keys, and fails then.
