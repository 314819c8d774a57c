# The changelog until 0f3f3aec

The changelog now has only what a user who upgrades needs. It used to name every change that a user could notice, and this is that list.

## Since da5c29de

Members are upgraded one at a time, as before. This version brings format level 3, so **run `synod finish-upgrade` once all have it**.

### No longer loses data or gives a wrong answer

- On MariaDB, a member restored from a file backup of its running machine could serve rows that lacked commits, and become primary. **A store whose files were copied is now rebuilt from a peer,**
  also after a move to another disk, and `--adopt` refuses a copy of a store's folder unless its note of origin is removed.
- A restore of an unconfirmed first backup had any wrong row of its member. If the archived log starts at a founding without rows, **a restore now replays all of it too**, and restores that if the tables differ. `--backup` skips that.
- On MariaDB, a former primary kept its cache of a sequence, which undid another primary's `SETVAL()`. A member now drops those caches when it is promoted, which leaves a gap in the values.
- On MariaDB, a spoiled header of a system table, such as `mysql/proc.MAI`, could give a wrong `COUNT(*)` of it. A start now repairs that.
- On MariaDB, a `CREATE OR REPLACE TABLE` that could not make or grow a file, for an I/O error or for want of memory or descriptors, lost the old table if no replica could keep it. **It now waits, as for a full disk.**
- On MariaDB, `DO synod_wait()` said OK when its wait ran out. **A `DO` now fails** if one of Synod's functions does, if a sequence's step is refused, or if a stored function or a subquery is interrupted.
- On MariaDB, a statement that met `KILL QUERY` or `max_statement_time` could say OK with NULL for a subquery, with no rows, or with a part of a `DELETE IGNORE` done, or fail with a false 1048 or 1062. **It now gets 1317 or 1969**, as does an interrupted `SELECT GET_LOCK()`.
- On MariaDB, an `INSERT` or `REPLACE` said OK and committed if an expression of its `RETURNING` failed for the last row, with what a function there had written so far.
- On MariaDB, if a schema change aborted an idle transaction and the driver hid that error, half a payment could commit, an earlier statement could run again, or a streamed value be stored twice.
  **The session is now closed** if its next request is a preparation, a `USE` or the like. A ping succeeds, and the next statement gets the error.
- On MariaDB at `READ COMMITTED`, a read of one row by its key could give a `synod_position()` above that row's, and `synod_wait()` could succeed beside an older row.
- On MariaDB, `synod_snapshot()` gave too high a position after an earlier read, and one that later reads did not keep unless the level was `REPEATABLE READ`.
  **At other levels it now gets 1235**, and so does `START TRANSACTION WITH CONSISTENT SNAPSHOT` on the binlog's port.
- On MariaDB, a prepared `SELECT`, a `SET` or a `SHOW` that got 1205 or 1969 spent the session's ID, so that it read `aborted` after the payment had committed.
  **A write that cannot be prepared, for an unknown table or the like, now spends it**, as the same text does.
- On the row store, the ID of a declined or failed payment passed on to the next one, if `BEGIN`, `SET autocommit = 1` or a schema change ended it, or if it failed at its syntax, names or parameters, or as read-only.
  So did that of a schema change that was wrong in itself. **It is now spent, as on MariaDB.**
- On MariaDB, a retry that asked for an ID after 1205 or the like, and then sent `BEGIN` with no `ROLLBACK`, committed under another ID, so that its own read `aborted`.
  **`synod_txn_id()` now gets 1213 until the denied transaction is ended.** On the row store, **such an error of a read now ends a transaction that has a `BEGIN` and an ID.**
- On MariaDB, a cursor in a trigger or function of a lone write could miss a transaction whose ID already read `committed`.
- `--adopt` of a store's folder dropped the old cluster's MariaDB options, so that an index on a virtual column could give other rows. It now passes them on, as a restore does.
- On MariaDB with autocommit on, an ID read `committed` after the session's next write, if a procedure had rolled its payment back and asked for an ID, or a `BEGIN NOT ATOMIC` block had run no write.
  It now reads `unclear`. **If you send a block as a check before a payment, ask for the ID after it:** until `synod finish-upgrade` that payment gets 1235 otherwise.
- On MariaDB, a query of `performance_schema`, or of a derived table that reads none of the program's tables, could use up the error of an abort, so that half a payment committed. It now closes the session.
- After `synod member force`, one flipped bit in a file of outcomes turned final answers into `forgotten`. Those files now have a parity, which mends damage to a few neighbouring bytes.
- On MariaDB, a query of Synod's own that failed while it read rows was taken to have none. So `synod verify` could pass on a table that cannot be read.
- On MariaDB, a new primary's `UUID_SHORT()` could repeat the former one's values. Its first byte is now the member's number, and not the `server_id`.
- A binlog replica on a machine that is not in UTC computed other times in a schema change, as for a new column with `DEFAULT NOW()`.
- On MariaDB, a kill, a power cut or a full disk at one moment of a start made a member set sound rows aside, even the last copy.
- On MariaDB, a replaced password could open a session on a replica, if that login had begun during a statement about its user and ended after it.
- On MariaDB with `autocommit` off, a deadlock or a `KILL QUERY` in a transaction's first statement could spend its ID unnoticed, as in a `DO`. The payment then read `aborted`. That statement now gets 1213.
- On MariaDB, a member whose disk had just failed said 1146 of a table that it had to open anew. A query or a write now gets 1040.
- On MariaDB, a primary that could not look up a table's triggers committed rows without them, also after the fault had ended.
- Plain `/health` passed on a replica or a log node that was cut off. **It now fails while that hears from no primary.**
- Members that `synod member force` had given up could, if they came back as a majority, outbid the recovery and overwrite what it had just committed.
  Once a recovery has a transaction, its log now wins over any that lacks it, whatever their epochs.
  Routers, binlog servers, archivers and commands that have seen the recovery, or have `forced-epoch`, no longer follow those members meanwhile. A second force goes on from the recovery's log, if a holder answers.
- After `synod member force`, a store that had been catching up with commits that were lost never served, so the cluster could stay without a primary.
- On MariaDB, `mysql_refresh()` inside a transaction committed it and crashed the primary. It now rolls it back.
- On the row store with `autocommit` off, an ID outlived an attempt whose first statement had failed, and another transaction could commit under it.
- On MariaDB, `synod_wait()` succeeded in a transaction with an older snapshot. **It now gets 1205.** At `READ COMMITTED`, the first read after `WITH CONSISTENT SNAPSHOT` had too low a position.
- With four or more voters, a member with an old disk could vote again without a commit, if a second disk was repaired and a third lost while it waited.
- A candidate, or a member that had just rebooted, could drop committed entries if the disk from which it was fetching went back meanwhile.
- On MariaDB, `synod txn` called a void schema change `committed` if the log was trimmed there and no store answered. **It now says `pending` then, also of other commits that old.**
- A primary that restarted during a dispute, with a stopped store down, acknowledged writes on top of the disputed record.
- On MariaDB, a primary logged its configured users while a dispute had stopped all writes.
- The row store acknowledged `DROP TABLE` and `DROP DATABASE` while a dispute had stopped all writes.
- On MariaDB, replicas stored no position for a sequence's step. After a restart they could need a part of the log that was trimmed, or lose their rows to a crash in the next schema change.
- On MariaDB, a sequence's step that was never chosen could survive its primary's crash, and a repeated `SETVAL()` was then lost at the next failover.
- On MariaDB, a `SETVAL()` that failed or was killed could set its sequence back, so that values were given twice. A `SETVAL()` now takes turns with the steps of all sequences.
- On MariaDB, a replica or a restore could lose a row from a `FULLTEXT` index if a later commit gave it a lower primary key. `OPTIMIZE TABLE` mends such an index.
- On MariaDB, a `FULLTEXT` index lost a row that got its text and then a lower primary key in one transaction. `ALTER TABLE ... FORCE` mends such an index.
  After a transaction has written indexed text, **two rare changes of such a key get 1235:** by a cascade, and if the text is also in a key that changes.
- On MariaDB, a foreign key's `SET NULL` on a column of a `FULLTEXT` index took the row out of all of those. **That now gets 1235:** clear the column first. `synod check` names such tables, and adoption refuses them.
- On MariaDB, an index gave wrong rows for a range, `MIN()` or `MAX()` over a `CHAR` in a `NOPAD` collation, for `MIN()` or `MAX()` by groups under a condition on their column, and for `BETWEEN 'A' AND 'a'` in a collation that tells those apart.
  **The first two now read more rows,** and can be much slower. A `VARCHAR` keeps its ranges.
- On MariaDB, a range over an index with both ascending and descending parts could miss rows, as on a stock server.
- On MariaDB, an `UPDATE` of several tables could leave a stored generated column stale after a `BEFORE` trigger. **It now gets 1235** if it would.
- On MariaDB, `MATCH` could miss committed rows on a member that had crashed. That is now mended, also for partitions, `IGNORED` indexes, rows that are deleted after the start, and an index that is dropped and added again. **Adding a table's only such index now rebuilds the table**, unless the statement adds or drops a virtual column too.
  Rows of a transaction that commits late are now saved at once, but can still be lost.
  An index that an earlier crash has spoiled is mended by `OPTIMIZE TABLE`.
- On MariaDB, `MATCH` could miss committed rows at the moment at which InnoDB saved their words. Such a search is now run again.
- On MariaDB, a query with two `MATCH`es on a partitioned table crashed the member, as it does a stock server. It now works.
- On MariaDB, one crash of the server while it checked its rows at a start had sound rows set aside and rebuilt. A check is now run up to three times.
- On MariaDB, an orderly stop ended in a crash if a scrub was waiting for a slow disk.
- On MariaDB, a table that had lost its last `FULLTEXT` index could hide rows if it got one in a statement that also adds or drops a virtual column. **That gets 1235** unless it says `ALGORITHM = COPY`.
- On MariaDB, a statement whose `max_statement_time` ran out in one of Synod's own waits got 1317. It now gets 1969.
- After a crash while it skipped ahead, another during its recovery, and damage to one state file, a log node could lose accepted entries and keep its vote.
- On MariaDB, a `DROP DATABASE` that failed at a foreign key cost the database its collation and comment, on each member at its next start. If one has failed on a member of an earlier build, send an `ALTER DATABASE` with its collation and comment before that member restarts.
  Until `synod finish-upgrade`, an upgraded primary now **refuses such a statement before it drops anything**.
- On MariaDB, the comparison and `synod verify` passed over rows if a key was a `YEAR(2)` or a `CHAR` in a `NOPAD` collation, and over the century of any `YEAR(2)`.
- `SHOW MASTER STATUS` could lie beyond what the next read saw, so a binlog reader that then took its snapshot, as Debezium does, could miss a commit.
- On MariaDB, `synod_position()` could lie below the rows of a lone statement that reached it through a view or a stored function. **Every read now waits for the commit that is under way.**
- On the row store, a double above 2^53, or beside a long decimal, matched the neighbouring keys too. **Such a comparison now gets 1235.**
- The row store compared text as bytes under `CHARSET=utf8mb4` and `COLLATE=utf8mb4_bin`. **In tables made from format level 3 on, it compares as MariaDB does,** also by the clause of their database, which can now have a key of text refused.
- The row store compared `DATABASE()`, `USER()`, `VERSION()` and variables with a literal as bytes. It now ignores case and trailing blanks there, as MariaDB does. Under a connection's collation that is not binary, **to compare text such as `CONCAT(id, 'a')`, with no column of text in it, gets 1235** where a collation might change the answer. `DATABASE() = 'bank'`, `MAX(name) = 'a'` and `COALESCE(n, '') = ''` are answered.
- The row store ordered a `CHAR` key in `utf8mb4_bin` as bytes. **To store a character below the blank in such a key, or to compare it for order with one, now gets 1235.**
- The row store answered otherwise than MariaDB when `DATABASE()` or its like met a literal with a character of four bytes, such as an emoji, or `N'...'` held one. **That now gets 1235.**
- The row store could compare `COALESCE(MAX(n), MAX(NULL))` otherwise than MariaDB. **`MIN` or `MAX` of `NULL` itself now gets 1235.**
- The row store kept apart keys that MariaDB takes for one under `CHARSET=utf8mb4` or `COLLATE=utf8mb4_bin`. **A new table with such a key of text gets 1235:** say `COLLATE=utf8mb4_nopad_bin`, or neither.
- A member whose log differed from the others' was rebuilt in silence if they had trimmed what followed. It now stops, and keeps its files.
- On MariaDB, a replica could deny an acknowledged table to `COM_FIELD_LIST`, or list its former columns. It now answers 1040, and the client can try again. That request now needs a majority, as any strong read does.
- On MariaDB, a replica could deny an acknowledged table to a preparation or to `SHOW TABLE STATUS`, once the connection had been reset.
- On MariaDB, an options file could set `READ-UNCOMMITTED`, `nosync` or a lock wait of 0 by another spelling. **`transaction_isolation` and `innodb_flush_method` must now be whole names,** and `innodb_lock_wait_timeout` a plain number.
- A sole voter that had crashed while giving a second vote could later go on from an old disk, without a vouch.
- On MariaDB, one broken view failed `synod verify`, and after a failover no table was compared at all. Views are now compared without being opened, and `synod check` opens none either.
- On MariaDB, the maker of a routine got `EXECUTE` and `ALTER ROUTINE` on the primary alone, which was then outvoted. **No member grants those now**, so grant them yourself to an account that has only `CREATE ROUTINE`.
- On MariaDB, a routine's comment could differ between members under `NO_BACKSLASH_ESCAPES`. Such a statement is now refused.
- On MariaDB, a schema change could hide a parameter or a variable in `/*M! ... */`, and so stop all writes. Such a comment is now read like any SQL.
- On MariaDB, a schema change that was parsed under other settings than it ran with could stop all writes, and so could a parameter `:1` or a program's variable in an event's schedule. They are now refused.
- On MariaDB, an `ALTER TABLE` without `explicit_defaults_for_timestamp` gave members other defaults. **It is now refused while that is off**, also by an options file: turn it on in the session.
- On MariaDB, `secure_timestamp = YES` or `REPLICATION` made members differ. **A store no longer starts with those**, so change your options file to `SUPER` before the upgrade.
- On MariaDB, a system-versioned row with `row_start = 0` could stop all writes. It is now refused.
- On MariaDB, a cascade into a system-versioned table of an earlier build gave each member another history, and could stop a replica. **It now gets 1451. Drop the cascading keys that `synod check` names.**
- On MariaDB, `OPTIMIZE LOCAL TABLE` rebuilt a table on the primary alone, which could stop all writes. It is now refused.
- On MariaDB, a `CREATE OR REPLACE TABLE` that met a full disk lost the old table if no replica was running or an upgrade was not finished. **It now waits for room, and all writes wait with it.**
- On MariaDB, two inserts into a partitioned table with a key `WITHOUT OVERLAPS` could stop all writes. Such a table is now refused. **Run `synod check`, and remove the partitions of any that you have.**
- On MariaDB, the constants of an indexed virtual column took the time zone and the mode of whoever opened the table. They now take the server's.
  An `ALTER TABLE` that says `DEFAULT` or `STORED`, and would fill an index from an `IN` of a `TIME` or of a call, **is refused**.
- On MariaDB, a key on a virtual column with `DEFAULT(c)` showed rows twice if the default of `c` was not constant. Such a table is now refused. **Drop that key if you have one.**
  `synod check` names those tables. Until then no query uses the key, and **inserts and updates get 1235 if it is `UNIQUE`**.
- On MariaDB, no store could start again once a table called a function of Synod's and had a virtual or hashed key. This build starts it. **Give no table both until every member is upgraded.**
- On MariaDB, a table whose default calls `synod_role()` or its like could be altered only about 400 times. If one has been altered 200 times, set that default anew before the upgrade.
- On MariaDB, a routine that was made under `NO_DIR_IN_CREATE` had another `sql_mode` on replicas. A schema change is now refused unless the session has that mode as the server does.
- On MariaDB, a new column with `DEFAULT NOW(6)` got another value on each member under a `timestamp` below 1. Such a schema change is now refused.
- A member with a wrong row, and another that had copied it, could outvote the only right member. A copy and its donor now count as one vote until a pass of
  the comparison has cleared the copy. With `store.compare_interval = 0` that is for good. Rows that an earlier build copied count as anybody's copy until the first pass.
- A member that was outvoted in the same row a second time went on serving it, and could become the primary. It now serves nothing until its kept rows are removed, and is then rebuilt.
- `synod backup prune` deleted other people's files below `backups/` and `log/` if they had a `#` in their name, as MariaDB's partitions have.
- After `synod member force` had given up a void, the archiver went on with the same place, whose restores left that commit out. `follow` and `create` now refuse the place.
- If the catalog was one segment older than the log beside it, a restore left that segment out in silence. If it was older still, as in a copy of a place in use,
  the restore was refused. Both now restore all that the place holds.
- A backup of a member with a wrong row passed `verify`, `prune` deleted the right one for it, and a restore had the wrong row. `verify` and `prune` now compare a backup
  with a replay of an older one, which takes longer. The catalog notes whether the members have confirmed each backup, and a restore avoids one that is suspect.
- On MariaDB, a failed sync could roll an acknowledged transaction back on the primary alone, if it had a savepoint. The server now starts over instead.
- On MariaDB, a retry after 1205 or 1969 committed the first half of the failed attempt with its `BEGIN`. **Such a transaction now gets 1213 at its commit**, unless it has
  returned to a savepoint from before the error. A program that sends only the failed statement again needs a savepoint before it.
- On MariaDB, `KILL` committed its sender's open transaction. That is now rolled back, with 1213.
- On MariaDB, a statement that had committed could end in an error that means "it did nothing": a batch under autocommit, or a `COMMIT` that met a failing disk. It now ends in 1180.
- On MariaDB, the ID of a transaction that wrote nothing could read `committed` for the session's next one. After a failed `SET` or `SHOW`, an ID read `aborted` for a payment that then committed.
- On MariaDB, below `REPEATABLE READ`, `LIMIT ROWS EXAMINED` could fail the commit of a write to a table with a hashed key or one `WITHOUT OVERLAPS`, with 1213 on every try. **The statement now gets 1235.**
- On MariaDB, a commit that is refused after a handler has swallowed a duplicate under a key `WITHOUT OVERLAPS` now names that cause.
- On MariaDB, the retry of a slow cascade is no longer failed by writes to other parents' children, if the key is a whole number.
- On MariaDB, a `KILL QUERY` could leave a `RENAME TABLE` of several tables with triggers half done on the primary, which stopped all writes. Now the renaming is finished.
- On MariaDB, an ID read `aborted` though a `CALL` had ended its transaction, and had paid in another, or its client had. It now reads `unclear`, or `committed` if that transaction had done nothing.
- On MariaDB, an ID from before a `CALL` could read `committed` for a handler's note of failure. **Such an ID now reads `unclear`, which is a new outcome.** A second try of the same writes, after a deadlock or the like, still reads `committed`.
  Until `synod finish-upgrade`, a commit that would make an ID `unclear` gets 1235, or 1213 after a deadlock.
- On the row store, the statements behind a malformed `START TRANSACTION` each committed alone. They now fail until `ROLLBACK`.
- On the row store, a comment with a version could add a condition to a `DELETE`, or take one away, and a `NULL` parameter could round a `BIGINT`. These and some smaller cases now answer as MariaDB does, or get 1235.
- On MariaDB, a member that was behind gave 1045 for an acknowledged account. A member that cannot confirm within a second that it has every account now gives 1040 for any login that fails.
- On MariaDB, a member that was behind or being rebuilt said that an acknowledged database did not exist. It now says 1040. A `SET` could run a function's former body, and `synod_role()` gave bytes for a moment at each start.
- On MariaDB at `SERIALIZABLE`, a transaction that went on after a failed request of writes could miss an earlier commit. Such a request now asks the majority first, which takes a round.
- On MariaDB, `synod_position()` could lie beyond the rows that were read with it. It is now the position of the transaction's snapshot, and exact within a transaction or in a lone `SELECT` that names it. Each statement that reads in a transaction waits for the commit that is under way, for a second at most.
- On MariaDB, all statements of a request had one `NOW()`, so a system-versioned row could lose a past version. Each now has its own.
- A MariaDB replica gave 1290 for a reader's `COMMIT` after `WITH CONSISTENT SNAPSHOT` and a savepoint.
- On MariaDB, `COMMIT RELEASE` and `ROLLBACK RELEASE` now say OK before they close the connection.
- Routers, the binlog server, archivers and commands no longer follow a removed member that has been forced, or go back to members that `synod member force` gave up.
  That command writes `tls/*/forced-epoch`: **deploy it**. A cluster that was forced, restored or adopted earlier, and has one voter while its files list more members, needs that file too, with its epoch.
- Rows that `synod member force` has given up answer no strong read.
- `synod member force` needs `--give-up-rows` if a store is ahead of the forced log, or a kept member's store is down. `--adopt` takes such a store's folder.
- `synod member remove --config` records the removal beside its CA file, and `synod member force` keeps that member out.
- On MariaDB, replicas could cascade to a child that the primary kept, or the other way round beside a schema change. Such a transaction now gets 1213.
- On MariaDB, an upsert that assigned a column twice under `SIMULTANEOUS_ASSIGNMENT` changed another row on replicas, stopped all writes, or crashed the primary. It is now refused.
- On MariaDB, a `CREATE OR REPLACE TABLE` could fail after its drop for a long name with `LIKE`, for two foreign keys' names that InnoDB takes for one, or under `SET timestamp`. It now fails before.
- On MariaDB, a `CREATE OR REPLACE TABLE` that met a full disk on the primary lost the old table, and stopped all writes. If a replica is running, the change is now void, and **that primary is rebuilt**.
- On MariaDB, a `CREATE OR REPLACE TABLE` that failed or was refused could drop the old table, at once or in a recovery. A failed rehearsal could let a MyISAM table in.
  **Names of tables that begin with `synod_rehearsal_` are now reserved** in every database. Rename any that you have before the upgrade.
- On MariaDB, `DROP SEQUENCE` could drop a sequence that a temporary one hid. It is now refused in a session that has temporary tables.
- A restore applied a void record if the archiver was down at the ruling. `synod dispute void` now tells each archive itself. **It exits with 1 if one has not heard**, and status names that place.
- On SIGTERM an archiver gave up after 10 s, and exited with 0. It now goes on while it advances, and otherwise **exits with 1**.
- On an idle cluster, a binlog reader or `synod tail --follow` that had a void record was not told. It is now stopped at the ruling. One that had only the empty transaction, and goes by GTID, is no longer stopped when it reconnects.
- On MariaDB, an upgraded or a rebuilt member backed up a view or trigger that was damaged before its first schema change. It now takes their sums when it starts.
- On MariaDB, a backup took a damaged trigger or view, and `verify` passed it. Such a member now makes no checkpoint, for a backup or for a peer, and names the file.
- Binlog readers were not told of the views that a failed `DROP DATABASE` had dropped. A replica stopped at a copy of a temporary table inside a versioned comment.
- On the row store, `synod tail` left out small changes that the log held among large ones.
- On MariaDB, the backup of a member with a wrong view, trigger, routine, event, account or grant passed `verify`. These are now compared with a replay, as tables are. **One that was made outside the log counts as wrong.**
- A restore could have the wrong row of a member that nobody had compared yet. **It now replays an older backup first if its own is unconfirmed**, which takes longer, and fails if they differ. `--backup` skips that. `verify` and `prune` also compare the definitions of tables.

### No longer stops payments, or lets the wrong party in

- On MariaDB, a `.frm` that had lost its header, or a damaged or missing `.par`, was never taken for damage, so that member could not read the table and was not repaired.
- On MariaDB with `innodb_fast_shutdown = 2`, a store that had no rows could not start, as a new one or after a lost disk. **A store no longer starts with that**, so take it out of your options file before the upgrade.
- On MariaDB, a start of a store or an `--adopt` could hang for good if a table had an index on a virtual column.
- A MariaDB store of da5c29de went on applying the log after `synod finish-upgrade`, and said nothing. Its log node now refuses it, and says why.
- On MariaDB, a schema change that did not fit on the replicas' disks, or rows that a quota refused there, stopped them, and all writes, for a ruling. Such a replica now waits for room, and tries again.
- On MariaDB, a crash in the middle of `DROP DATABASE` kept a cluster of one member down. A member that finds no peer with rows now drops the rest, if a table has gone.
- On MariaDB, a second crash while a start listed the triggers, or finished a `DROP TABLE`, cost that member its sound rows.
- On MariaDB, a member that met a damaged page as it applied a record stopped for a ruling. It now scrubs its files first, and is rebuilt if that finds the damage.
- On MariaDB, a function that made a temporary table in the condition of `SHOW TABLES` or of a query of `information_schema` crashed that member at its next stop. **It now gets 1235.**
- A member that had just rebooted could stop as diverged for a very late answer to its fetch.
- An archiver whose link needed over 3 s for one transaction never got past it, and said nothing. `synod tail` did the same, so did the binlog server after 30 s, and `synod dispute` failed after 10 s.
- On MariaDB, a replica that got SIGTERM in the last step of a copy, for a backup or a peer, could hang and never exit. So could one whose machine's owner had locked a table.
- When a primary handed over because it could not hear a follower, that follower could outbid the successor, so that a second handover followed.
- On MariaDB, a `CALL` that had committed could lose its connection at a switchover, or when its schema change took too long, in place of getting 1180.
- A former leader that kept restarting behind a thin link could win election after election.
- On MariaDB, a primary that was cut off or frozen in a schema change stopped writes for 0.4 s longer than its lease took to run out.
- After a void of 2,000 records, no later dispute could be ruled on.
- On MariaDB, a failover waited for a replica that was in the last step of a checkpoint. That checkpoint or backup is now given up.
- On MariaDB, a failover just after a transaction of millions of rows took 17 s. **A transaction now gets 1041 beyond 500,000 rows, cascades included, or if its rows times their indexes pass 1,000,000** (up to 100,000 rows may have more, if InnoDB has changed them within 6 s). Split it.
- On MariaDB, a costly schema change of a small table had no time limit, and a failover waited as long again. **It is now undone with 1969 after 4 s of the processor's time,** unless the session sets `max_statement_time`.
- On MariaDB, a member with a very slow disk hardly gained on a stream of schema changes. Once 250 have run, they now start 15 s apart while a member lags, and not 5 s.
- With slow replicas, a failover just after a pause of their stores or a transaction of 64 MB took up to 13 s. While all replicas are held up so, the primary now writes for a quarter of the time.
- A failover in a commit of 140 MB took up to 19 s over links of 20 MB/s, or if the only holder of that commit had a blocked link.
- After a `synod member force` that failed, members with a transaction that was never chosen set their whole logs aside.
- After a power cut just after `synod member remove`, all members could wait for the removed one until somebody vouched.
- A former machine with the primary's number, switched on by mistake, deposed the primary again and again.
- Beside a follower with a slow disk, a failover under heavy load took 11 to 49 s. Such a follower is now sent what it can write in four lease periods, up to 128 MiB, which it holds in memory, and **its files of entries may pass
  `log.segment_size` by 32 MiB**, or by 96 MiB during an election.
- Beside a follower with a slow link, a failover waited until up to 32 MiB of chosen entries had crossed it. That follower now skips them, and fills them in later.
- A member that was far behind, after a partition or over a slow link, could count itself as ready and get the lease, so that writes waited for it.
- A primary whose store froze for just over half of the time could keep the lease. It now hands over.
- A crowd without a password made logins through the router fail. The router now lets each address have only 32 logins waiting for the store.
- On MariaDB, silent sockets or one read-only user could take all connections, and wrong passwords were not slowed, logged or counted. The limits of the row store now hold there too.
- The router kept its sessions to a frozen primary while no other could be elected. It now closes those that wait.
- A MariaDB store that started on a full disk slept for a minute at a time, and said nothing. It now says so and exits.
- A MariaDB store that got SIGTERM just after a record had failed started over, and went on running.
- On MariaDB, a read-only user could lock rows for as long as it liked. **It now gets 1142 for a locking read, and in a `SERIALIZABLE` transaction.** Its subqueries in `SET`, `DO` or `IF` read the snapshot.
- On MariaDB, a `CREATE VIEW` and a copy of the primary's rows could wait for each other, and all writes with them. A schema change now waits a moment for a copy's last step, and then gets 1205 in place of 1040.
- On MariaDB, sessions that called `synod_snapshot()` in a loop held up all commits.
- On MariaDB, a session that the server could not abort stopped a replica, or a schema change and so all writes, for as long as it liked. It is now closed, and no other is. If it does not end, **the schema change gets 1205, or the replica's store restarts.**
- On MariaDB, any reader of a table with an index of 32 columns, counting the primary key's, could crash a member. **Such an index is now refused.**
- On MariaDB, three more statements crashed a member, and **now get 1235**: `FOR PORTION OF` in a stored program, a temporary table's default from a sequence, and a function that uses a table
  in a condition on `information_schema` under `LOCK TABLES`.
- On MariaDB, a prepared `DELETE ... RETURNING` that was executed with a cursor crashed the primary. **It now gets 1235.**
- A `CREATE TABLE IF NOT EXISTS` of a view's name crashed every replica that followed the binlog. One that has made nothing is now sent as an empty transaction.
- On MariaDB, preparing an `UPDATE` of a join beside an `OPTIMIZE` could crash the primary. It now gets 1205.
- On MariaDB, deleting a child that had no parent, and then inserting and deleting that parent, could hang both replicas.
- On MariaDB, a foreign key that did not fit its parent could hold on some members only, and stop all writes. **A statement that would leave such a key is now refused.** Drop any that `synod check` names.
- On MariaDB, a cascade into an index on a virtual column could crash the primary, and a broken trigger on a child could stop all writes. **Such an index, or a hashed key, is now refused
  in a table that a cascade changes.** A table that has both from an earlier build goes on working, but no new cascade may lead to it.
- On MariaDB, a range over 32 columns of an index crashed the member, in a temporary table or in one that an earlier build had made. So could an insert that used a default from a user variable.
- On MariaDB, some writes to tables that earlier builds had allowed could stop all writes or crash the replicas. **Those writes are now refused, so run `synod check` before the upgrade**,
  and mend unfit foreign keys, partitions beside a key `WITHOUT OVERLAPS`, and `FULLTEXT` indexes of system-versioned tables.
- On MariaDB, a former primary keeps its rows if its void schema change has changed nothing, as with `OPTIMIZE TABLE` or a `DROP ... IF EXISTS` of what is not there.
- On MariaDB, a kill inside `DROP TABLE` could leave the table's file, and that member could then make no table of that name.
- On MariaDB, a crash in the middle of `DROP TABLE a, b` kept a cluster of one member down. A member that finds no peer with rows now drops the rest.
- On MariaDB, a torn page that its table did not use had a member rebuilt.
- On MariaDB, so did one in `ibdata1` or an undo file, and one in a compressed table failed every copy of that member.
- On MariaDB, a change that a crash could split was let through on the last copy of the rows while the log was being trimmed for the first time.
- On MariaDB, a refused `CREATE TABLE ... SELECT` beside a `DROP TABLE` could stop all writes, and beside `synod verify` could fail that.
- On MariaDB, a table's comment that held ` AUTO_INCREMENT=1` could have the primary rebuilt.
- On MariaDB, a kill inside an `ALTER TABLE ... RENAME` could leave triggers that named the old table, so that a later `DROP TRIGGER` stopped all writes.
- On MariaDB, a replica on which a change of a table fails without effect now restarts and tries it once more, before it stops at the difference.
- On MariaDB, a database's comment of over 1,024 bytes could crash the primary. It is now refused.
- On MariaDB, a read with an alias or another character set, a failed `ALTER DATABASE`, or a database's comment could make a later schema change stop all writes, or have a member rebuilt. Schema changes and the comparison now read nothing from the server's caches. **A statement that may have used a database's former collation gets 1213**: send it again.
- On MariaDB, a kill inside a `RENAME TABLE` with triggers could stop all writes with a false "left other definitions". Members of this build and of earlier ones now compare only the errors of a change that fails, or touches triggers or databases. They leave its definitions to the comparison of members.
- A rebooted member whose chosen entries contradicted the others' waited for ever, and said nothing. It now stops, and says why.
- If the primary failed in a large commit that only some followers had, a healthy majority could hold elections for ever.
- On MariaDB, a comment of version `099997` let any user run a statement of its choice on the replicas, with every privilege. A schema change may now have only
  comments that every server runs. From a client that does not speak UTF-8, its names must be quoted unless they are ASCII.
- On MariaDB, `-/*!*/-` in a view or a stored program, `*/*`, or a name in square brackets could hide text from the primary or from Synod's rules. The first and the last are now refused.
- On MariaDB, **`LOAD DATA INFILE`, `LOAD_FILE()` and `INTO OUTFILE` reach only the folder `store/files`**, unless your options file sets `secure_file_priv`.
- On MariaDB, `SET STATEMENT` before a schema change could crash both replicas, stop the change on the primary alone, or give members other tables. It may now set only listed variables.
- On MariaDB, a block that was parsed in one `sql_mode` and run in another could hide a part of a schema change from the primary. Text whose quotes depend on the mode is now refused there.
- On MariaDB, any user could stop all writes with `GRANT PROXY`, which is now refused. No statement of a `read-only` user's is logged any more, even one that it has been granted.
- On MariaDB, after `EXECUTE IMMEDIATE 'USE ...'` in a stored program, replicas changed the tables of another database than the primary did. Such a schema change is now refused.
- On MariaDB, a user could have its own function run with every privilege, on replicas by `CREATE VIEW`, and on all members by their comparison.
- On MariaDB, the comparison of a table whose key has 32 parts crashed all members at once, and again after each start.
- On MariaDB, a view whose function never ended held up all writes for good. It now gets 1969 after five seconds, and a view that calls `BENCHMARK` is refused.
- On MariaDB, a member that replayed the log after `[[users]]` had changed took a replaced password again, or stopped at a `GRANT` to a removed user, and a restore kept
  a revoked right. From level 3 on, the log holds the configured users, with their password hashes, beside each statement about accounts and after a change of their entries.
  **Upgrade the binlog server first**, since an older one stops at such a statement. **Take a new backup after `synod finish-upgrade`**, and run `synod verify` if a member was rebuilt before it.
- On MariaDB, a view over another stopped the members on which that one's definer had been removed from `[[users]]`, or made read-only.
- On MariaDB, a read-only user with `binlog = true` could make triggers and events once it had been renamed, or on the socket file.
- On MariaDB, every checkpoint and backup held `file_key_management_filekey` in clear. **Backups that were taken before still do**, so encrypt the key file under a new password, and destroy the old file.
- Adoption did not name an account that could bypass the log through a role, `PUBLIC`, a proxy, `CREATE USER` or a grant on `mysql`. Look for those in a database that you have adopted.
- A `synod member replace` that was killed once the old member was out, and run again, never wrote that member's revocation into the files. It now finishes.
- On MariaDB, after an upgrade from 4d1d0fb, a rollback and a second upgrade, configured users kept that build's rights, so a seed lacked routines and triggers.
- While a MariaDB member ran 4d1d0fb, `synod verify` said that the stores differ, and looked no further. It now warns of the accounts that each build makes for itself, and goes on.
- `synod check` and adoption passed tables that `CREATE TABLE` refuses, such as those with a default from a user variable. They now name them. **Run `synod check` on a cluster
  that was adopted, or that an earlier build has run**, and mend what it names.
- On MariaDB, `ALTER USER CURRENT_USER` and its like stopped all writes, and `GRANT ... TO CURRENT_ROLE` reached the role on the primary alone. They are now refused: name the account.
- On MariaDB, `CREATE DATABASE ib_logfile1` made every member set its rows aside at its next start, and `xtrabackup_checkpoints` stopped all backups and rebuilds.
  So did very long names of special characters. Such names get 1235. **Before you upgrade, run `synod check` on the cluster, and drop any database that it names.**
- On MariaDB, one crash of all servers could cost every copy in a migration under `LOCK TABLES`, or while no replica ran. A schema change that a crash could split
  now gets 1205 unless another copy is safe.
- Adoption reads every page under the members' own settings. It refuses damage, prepared XA transactions, partitions that lie elsewhere, and tables that members
  could not read or would misread. It needs the library and any `mariadb.options_file` on its machine. `XA COMMIT` and `XA ROLLBACK` get 1235.
- A cluster that adopts another's backup calls that one's IDs `forgotten`. It called them `aborted`, and still does if an earlier build has founded it.
- On MariaDB, if crashes inside a schema change have made every member set its rows aside, those that hold all of the change or none of it are taken back unaided.
- On MariaDB, a statement that its sender had no right to ran on every member, with every privilege, if the primary was lost before it had logged the denial. From format
  level 3 on, a schema change without a result is void, and its ID reads `void`. A former primary that had finished it is rebuilt. A switchover waits for a running change.
- On MariaDB, an expression of a few thousand terms in a table's definition crashed every member. It now gets error 1436.
- On MariaDB, an aborted session whose client did not read could hold up a schema change, and so all writes, until its `net_write_timeout`. It is now closed after five seconds.
- On MariaDB, a `KILL QUERY` of an idle session shielded it from any later `KILL`, and from eviction. Its table lock could then hold up a schema change, and so all writes.
- On MariaDB, any user could crash a member with a request of the one byte 254.
- On MariaDB, any user could crash a member with a cursor's `FOR` loop under a `CONTINUE` handler. If the loop's query cannot be prepared in two tries, the request now ends in that error.
- On MariaDB, after `COM_CHANGE_USER` the connection's first user could abort the new user's transactions by looking them up, and the new user could not.
- `synod backup prune` could free nothing on a full disk. A place gets the room for that at its next `create` or `follow`.
- A restore or an adoption that was killed while it gave the members their rows was refused the next time.
- `synod tail --follow` hung once every member that its file had listed was replaced.
- On the row store, a member that had passed over a void record never scrubbed again until it restarted.
- Status said healthy while a lock, used-up connections, `read_only`, `wsrep_reject_queries` or a dead router stopped all writes. It now **exits with 1** and names the cause, and so do `fleet status` and, but for the router, `/health`.
- On MariaDB, a `GRANT ... IDENTIFIED BY` to a configured user that was logged below format level 3 made that account in a restore or on a rebuilt member. **A restore of a point before `finish-upgrade` now locks each account that its replay has made by `GRANT`, `CREATE OR REPLACE USER` or `CREATE USER IF NOT EXISTS`,** and names it. Unlock those that are your own.
- A MariaDB member that was rebuilt before `finish-upgrade` kept a replaced password after it. **`finish-upgrade` now refuses a primary that has replayed statements about accounts** in a rebuild or after a change of its users, and names a member to switch over to.
- `synod backup verify` passed the backup of a MariaDB member that had lost an account whose host is `%`.
- Status, `fleet status` and the dashboard named a removed member that had been forced as the primary, while no other answered. **After a recovery to one member they now need `forced-epoch` too,** until a second is back.
- A binlog replica stopped at a `CREATE TABLE` that needs `SET STATEMENT innodb_strict_mode = 0`.
- A binlog reader that went by file and offset, and reconnected just after a void record that it had never had, was told to start over.
- On MariaDB with a password policy, changes of `[[users]]` failed in silence: a replaced password still logged in, and a restore had no users. **A store that cannot apply its users now stops.**
- A primary whose log node was frozen passed `/health/primary` for almost two lease periods beside its successor.
- On MariaDB, the router could give a session on a former primary, and `synod_role()` could change within a session. **A member that is not the primary now sets the read-only status flag in its greeting.**
- With `store.require_tls`, `synod up` failed on a healthy cluster and made no database. It and `synod load --dir` now use TLS there.
- Status says again in words that the binlog server does not answer.
- Status said healthy while a router on another machine was down. It now says degraded once the log nodes have had a router and have none.
- Status described a replica that waits at a dispute, or for the result of a schema change, as "catching up, 0% done".
- `synod fleet status` missed a table that one replica could not read. A MariaDB member without a majority said `wsrep_cluster_status = Primary`.

## Since 5b3795b

**Clusters do not upgrade in place.** Log folders, certificates and every protocol between members have changed. An older
folder is refused, and left as it is. `synod init --after` and `scripts/copy-rows` move its rows
to a new cluster.

**From this version on, they do.** Members are upgraded one at a time, and can be rolled back until `synod finish-upgrade`.
`synod status` shows each member's version.

### No longer loses data or gives a wrong answer

- On MariaDB, a cascade into an index on a virtual column could crash all replicas at each start, if it came from a trigger or from a system-versioned table.
  Replicas took an update of a system-versioned parent for a deletion if its statement had first deleted a row.
- On the row store too, a replica or a restore changes a row only if it has the row that the primary had. A wrong row used to spread with its next update.
- On MariaDB, a crash inside a change of a partitioned table could leave a member serving a table that it could not read (1696, 1932). One inside an `ALTER TABLE`
  could lose a foreign key in silence. Such a member is now rebuilt.
- On MariaDB, a crash of all servers at once, during a migration of tables with foreign keys, could cost every member its rows.
- On MariaDB, a power cut inside a schema change could leave a member unable to start ("Missing FILE_CREATE"), or without a table. The server now runs with
  Synod's library in `LD_PRELOAD`, so **a `mariadbd` that has file capabilities is refused**.
- On MariaDB, `CREATE TABLE ... LIKE` of a temporary table could stop all writes. It is now refused if replicas would make another table, and with `OR REPLACE`.
- On MariaDB, a foreign key that does not fit its parent could fail a schema change or a row on the replicas alone, which stopped all writes.
- On MariaDB, a `RENAME TABLE` that failed could point a foreign key to another table on the primary alone.
- On MariaDB, a `DROP TRIGGER` that waited behind the renaming or dropping of its table stopped all writes. It now gets 1213.
- On MariaDB, a statement that was interrupted as it opened a table left that table's triggers broken for later statements, and a replica then failed at a schema change.
- On MariaDB, a `DELETE IGNORE` of several tables could lose a deadlock and say OK, so that the client committed half a transaction. It now gets 1213, and so does `DO`.
  A `DELETE` could say OK without deleting when `max_statement_time` ran out, or at a `KILL QUERY`. A prepared `CREATE VIEW` could deny its implicit commit.
- On MariaDB, a primary that was replaced while it failed a schema change told its client so, though the others then made the change. It also lost its rows.
- On MariaDB, a transaction is no longer refused at its commit because it went on after a duplicate under a hashed key at `READ COMMITTED`, or after a row could not move to another partition.
- On MariaDB, replicas could apply a child before its parent, and restart for that, if its foreign key did not name the parent's whole primary key.
  They could also delete a parent before a child that had children of its own.
- On MariaDB, an `ALTER TABLE` that failed on a foreign key which did not fit its parent made the primary forget that key, and a later `DROP TABLE` then stopped all writes.
  **Such a table can no longer be copied until the key is dropped.**
- On MariaDB, a stored generated column could differ between members, and an index on a virtual column or a hashed key could be corrupted and stop all writes.
  **An indexed virtual column is now computed under the server's `time_zone` and `sql_mode`.** If sessions in another zone have written such a table,
  rebuild it with `ALTER TABLE ... FORCE`.
- On MariaDB, a replica that was cut off could answer a stale read in a transaction that a failed `SHOW` had opened. A request of several
  statements could go unanswered after a kill. A replica now changes a row only if it has the row that the primary had.
- On MariaDB, a `ROLLBACK TO` or a failed statement could drop rows from the primary's `FULLTEXT` index, or crash it, as on a stock server.
  **A column named `FTS_DOC_ID` is refused**, since two inserts into its table could stop all writes. **So is such an index on a system-versioned table**, which could crash replicas.
- On MariaDB, a schema change that crashed the primary was then run by all other members. It now counts as failed.
  A `CREATE VIEW` for which the server ran a statement of a function stopped all writes. It is now refused.
- On MariaDB, an `UPDATE` of a join that gave way to a table lock could crash the primary, or say OK and change nothing, as on a stock server. It now gets 1205.
- MariaDB's `innodb_file_per_table` can no longer be turned off, and `innodb_lru_scan_depth` defaults to 100.
- On MariaDB, a schema change could roll back a transaction that was preparing a `SELECT`, and the client heard only OK, also at `COMMIT`.
  The ID of a prepared statement that committed by itself read `aborted` if its table had been altered since it was prepared.
- On MariaDB a schema change is judged by the table that it would leave, members compare what it has made, and
  all its files survive a power cut. **A column can no longer gain `AUTO_INCREMENT` on a table with rows, and an `ALTER TABLE` of a large
  table is undone after a second** unless the session sets `max_statement_time`. No `CREATE OR REPLACE` costs the primary its rows or a restart.
  A session with `max_statement_time` may now drop tables, since neither that limit nor `KILL` stops a logged change halfway.
- Members compare all their rows all the time, at least once in `store.compare_interval`. One that a
  majority outvotes keeps its rows aside and is rebuilt. While members are known to differ, **`synod status` exits with 1**, and
  `SynodMembersDiffer` fires. `synod verify` no longer keeps one snapshot for its whole run, and is much faster on MariaDB.
- A wrong primary could replace its replicas' right rows, and a record that nobody could apply could end a cluster. A store now
  stops at such a record, and is rebuilt only if a majority has applied it. If no majority
  can, **the primary refuses writes** until `synod dispute trust` or `synod dispute void`. A voided transaction's ID reads **`void`**.
  This brings format level 2.
- Shrinking a cluster could leave all its data on one member. A change of voters now waits for enough copies.
- A disk that was rolled back beneath its file system could cost acknowledged commits. After a reboot a member now hears
  from the others before it votes. **Three members stop taking writes if one reboots while another is down.** The
  `log.rejoin` setting is gone.
- On MariaDB, savepoints, `SKIP LOCKED` without a lock wait, and `unique_checks` or `foreign_key_checks` off could give the replicas
  other rows than the primary. Every commit is now checked against what InnoDB changed, and gets 1213 if they differ.
- On MariaDB, members could come to differ if a parent was deleted at `READ COMMITTED` beside a session without `foreign_key_checks`, or if a function
  wrote during `PREPARE`, `CREATE VIEW` or `SET ..., autocommit = 0`. `CALL p(f())` ended the primary if `f` wrote. A deadlock in a `DO` rolled a
  transaction back without a word. **A column's default can no longer come from a sequence.**
- On MariaDB a committed payment's ID could read `aborted` after a `ROLLBACK TO` or a handler, and a rolled-back one `committed`.
  It also read `aborted` if a procedure tried again after a schema change had turned its `COMMIT` away. With `autocommit` off, it outlived
  the `ROLLBACK` of a transaction whose first statement had failed early.
- A MariaDB sequence could give a value again after a switchover. Each of its steps is now a transaction in the log.
- One rolled-back disk could still cost commits across a change of voters. **A cluster of one member now waits for
  `synod member vouch` after a reboot,** and so do two or four voters if one reboots while another member is down.
- Members whose logs differed under one epoch went on and answered differently. The one that notices now stops voting and serving,
  keeps its files, and is named by status and by the alert `SynodLogContradicted`.
- A request that had committed could end in 1290, "safe to retry". It now ends in 1180, with the transaction's ID.
- A write by range or predicate could act on rows that its snapshot had not seen. It now fails with 1020.
- Several errors left a transaction open, so that a retry committed half of it.
- `synod member force` called commits safe that the survivors did not hold, moved better copies aside, and left members
  with different outcomes. Epochs have 14 digits after it.
- A clock that was set ahead made a member forget outcomes.
- One damaged page of outcomes that no peer could supply cost all later outcomes too.
- Binlog readers were sent some schema changes that had failed, and lost tables that the cluster kept.
- On a replica that follows the binlog, a package ran with its caller's rights and not with its definer's.
- The documented seed of a replica lacked routines, triggers and events. Users with `binlog = true` can now see them.
- `mariadb-binlog --stop-position` ran past an offset. The stream is now padded for it, unless it starts at a GTID or follows.
- A binlog server that was cut off went on sending heartbeats, so that its replicas looked current.
- On MariaDB a `GRANT` to a configured user vanished at a restart. Statements about those accounts now last, and the users' own `SET PASSWORD` is refused.
- `synod member add`, run with a removed member's files, said that it belonged to the cluster already. It now asks a majority.
- The Python recipe for lost answers paid twice on MariaDB, where Synod's functions returned binary strings. They
  now return text. **If you copied a recipe, copy it again:** it now retries only on `aborted`.
- `synod backup verify` passed archives that could not be restored. **It now restores them, so it and `prune` need room for a copy
  of the rows**; `--checksums-only` is the old check. `list --json` has `covered` for `restorable`.
- A restore on MariaDB failed after an `EVENT` statement or a newer user's `SET PASSWORD`, passed over damaged pages, and dropped the
  options file. A restore now turns to an older backup if the closest is damaged, and refuses to write into the archive's folder.
- One damaged or older `catalog` lost an archive or shortened a restore. It is now kept twice. An archiver refuses a place that has
  become empty, where it used to begin again and let the log be trimmed.
- On MariaDB the log and its archives no longer hold the text of statements that change rows. `binlog_annotate_row_events` brings it back.

### No longer stops payments, or lets the wrong party in

- On MariaDB, an expression that only just fitted the primary's stack stopped the replicas. Two changes of one table no longer interrupt each other.
- A primary now also hands over beside busy neighbours, with a store disk of under 200 ms a sync, or when it cannot hear a member that another can. One that
  loses packets does so reliably, and one that keeps rebooting is no longer elected each time.
- On MariaDB, all writes could hang for ever behind a schema change, most easily one that followed an `OPTIMIZE` of a busy table.
- On MariaDB, **`OPTIMIZE`, `ANALYZE`, `DROP INDEX` and changes of partitions are now undone after a second on a large table**, as `ALTER TABLE` was.
- Replicas that had once fallen a lease period behind could fall behind for ever, and a failover then took as long. The primary now
  slows down for the best one, however far behind it is, and never while any keeps up, even a barred one.
- **`synod status` exits with 1** while the cluster takes no writes or holds them up, no member could take over, or a table cannot be read, and says why. So do a store's `/health`,
  the dashboard, `synod member wait`, and the alerts `SynodWritesHeldUp` (in place of `SynodSchemaChangeHoldsWrites`), `SynodNoSuccessor` and `SynodTableUnreadable`.
  Lag is a time: `lag_ms` in JSON, and `synod_store_lag_seconds`. Status no longer complains of a binlog server that does not run, and the dashboard marks a missing backup.
- On MariaDB, an idle session that had run `CREATE TEMPORARY TABLE ... SELECT` with autocommit off could hold up a schema change, and so
  all writes, for as long as it stayed. It is now closed. An `innodb_lock_wait_timeout` of 0 in the options file is refused.
- After a power cut to all, a majority needed `synod member force` to go on without the rest. `synod member vouch` and
  `synod fleet vouch` now do that and lose nothing, and the alert `SynodWaitsAfterReboot` names them.
- `synod member force` could be refused although the data was there.
- A primary with a slow network, a slow or stuck disk, or too little CPU hands over to a healthy member. `synod status` and
  the alert `SynodMemberSick` name it. A follower with a slow disk no longer makes an election start again and again.
- Commit times follow the median of the members' clocks. `synod status` and `SynodClockWrong` name a clock that is far from it.
- `synod member prefer`, `bar` and `allow` say who should be the primary. `synod fleet drain` moves the primaries off a
  machine or a zone, and `synod fleet balance` spreads them again.
- No statement can kill or wedge the row store. There are deadlines, an idle timeout, a memory budget (error 1041), `KILL` and
  `SHOW PROCESSLIST`.
- Users are read-only, read-write or administrators. Failed logins are slowed and logged, and data files are private.
- Only an administrator's certificate gives orders, and a removed member is refused everywhere.
- Thousands of routers, or a flood of handshakes, no longer lock stores out. An address that floods a port is blocked in
  the kernel, and at most 100 wrong passwords a second are checked for a name and address.
- A disk that fills slows writes, and then refuses them with 1040, before it is full. A store keeps room for its next flush
  and compaction.
- `synod member replace` finishes on a trimmed log, and a member's number can be used again.
- `chown` takes no votes, and SIGHUP reloads certificates.
- The victim of a deadlock is the transaction that has done least.
- A binlog reader that connects again takes over its old place. Readers that share a `server_id` now end each other's streams, as on any server.
- On MariaDB, altering a table with a `DEFAULT (synod_txn_id())` stopped all writes.
- The log that is kept for a dead member gives way to the store and to writes, and no longer slows or stops them on a small disk.
- `synod member add` and `replace` give the new member the options file and the aliases of the others, and `synod fleet export` takes that file along.
- An error about a configuration file gives the line and the key, and no longer quotes the line, which could show a password.

### New

- `synod binlog`: replicas, `mariadb-binlog` and other stock readers follow a MariaDB cluster at one address,
  with GTIDs and positions that outlive failovers.
- `--engine mariadb` runs an unpatched MariaDB server as each member's store: see docs/mariadb.md.
  `synod check` says whether an existing database can be replicated, and `--adopt BACKUP` founds a cluster with it.
- `synod backup` takes backups from a replica and archives the log, to a folder or to S3, and `synod restore` makes a new cluster from
  them at a position, at a time, or just before a transaction: see docs/backups.md.
- Plans are cached, both for prepared statements and for text queries that differ only in their literals.
- `synod status` shows which members hold a copy, and how many more failures the votes and the data survive.
- Certificates last a year. `synod cert` renews and revokes them, and replaces the authority, under load.
- Revocations are also listed in each `tls/` folder, so that a member with an empty disk refuses a removed member from the start.
- `synod fleet export`, `synod member wait`, and `--wait` on `synod member remove`.
- Every transaction has a commit time, which never goes backward in the log. `synod tail` shows it as `time`.
- A payment takes half the bytes in the log. A large transaction no longer holds up others for seconds: it is sent in parts,
  which `synod tail` shows as lines with `part_of` and no changes. `synod load` has `--large-transaction-bytes`.
- Trimming, flushing and compacting no longer stall commits. The space of a deleted file comes back over a moment, and a busy
  log keeps up to four trimmed files for reuse (`synod_log_spare_bytes`).
- `synod dashboard` serves a live page for a cluster or a fleet, with each failover's cause and gap. `synod fleet init`
  records the zones in `admin.toml`.
- `make package` builds a Debian package. `synod completions` and `synod manual` write shell completions and manual pages.
- A lone commit takes about two thirds of the time. For that, threads poll while one commit follows straight on another.
- `store.threads` defaults to at most 12 instead of 8.
- sqlx can connect.
- Transactions that only add to a hot row no longer wait for each other. `FOR UPDATE` no longer holds its
  lock through a round of the log if the `COMMIT` is in the same query. `synod load --for-update` measures it.
- Another database engine implements a few traits of `synod-runtime`, and gets failover, rebuilds, verify and health from it.
  `synod-client` has typed errors in place of `Refused`, and `Lease::append` returns a `Result`.
- Histogram bounds are spelled as Go's Prometheus client spells them, such as `le="5e-05"` for `le="0.00005"`.
