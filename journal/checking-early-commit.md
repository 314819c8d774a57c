# Checking early commit on MariaDB

A reviewer who wrote none of it read the gate, the fence and the way back, and then tried to break them on MariaDB 10.11.19. Most trials cut off a primary of three members, had it commit, and let its successor take the same positions.
Each ran once, with small tables, on a crowded machine. Those marked * are now in `mariadb::commit::escapes`.

## What broke

[Two exemptions of the gate](bugs/gate-trusted-the-statements-text.md) let unchosen values out*.

One siege with `innodb_max_dirty_pages_pct = 0` hung for over 100 s before it healed the network, so the deposed primary had neither answered a statement nor closed its session. No stack was taken.
The likely cause is that the statement waited for a page, and that page for the fence, while the thread that closes sessions was stuck in InnoDB too. Such a primary restarts after 7 s if a commit is unanswered.
It now does so if any session is left that should have been closed. **That fix is from reasoning.** Six more runs did not hang, and in five scenes by hand, with a full redo log or `O_DSYNC` among them, the session was closed without the fix.

`nor_does_it_restart_if_it_learns_that_too_late_for_its_client` failed once in six runs on crowded cores. The log had not chosen its commit, which the test takes for granted. The client's 1180 and the restart were both right.
It and its twin then failed 3 times in 128 on four crowded cores. In the two logs that were read, the replica had only just started. By the code, the pacer then holds a batch back until the next news of that replica, and a frozen follower sends none.
The tests now let the replica catch up first.

## What held

**Answers.** None of these showed the commit:

- Partitions*, `MAX` of a key*, `EXPLAIN` of one row*, `CHECKSUM TABLE`*, `ANALYZE SELECT`, and subqueries in `SET` and `SHOW`.
- A foreign key's error*, `INSERT IGNORE`*, and a write to a temporary table*.
- `SHOW WARNINGS`*, `ROW_COUNT()`*, `EXECUTE IMMEDIATE`* and a rollback to a savepoint with an empty `COMMIT`*, each after a write that was answered at once.
- Prepared statements and a cursor of the binary protocol, a program's cursor, and a handler that swallows the refusal.
- A snapshot that is renewed by `ROLLBACK TO`, `COMMIT AND CHAIN`, `SET autocommit` or `HANDLER`, and a lone read at `SERIALIZABLE`. An older snapshot still answered at once, with the old rows.

**Files.** In each case the member came back on its own files with the right rows, and the cluster had settled within 3.2 s of the network's healing:

- `SIGTERM` before and after the lease ended, also with a slow shutdown*. `SIGKILL` after a two-phase commit that filled an empty table. A restart of the log node.
- A redo log that was resized and reopened before the commit*, and resized again after it.
- `fsync` and `O_DIRECT_NO_FSYNC` as the flush method, and `innodb_flush_log_at_trx_commit` at 1 and 2.
- Two inserts of 90 MB that were begun behind the commit. Whether they filled the fence's queue before InnoDB waited for a checkpoint was not looked at.
- `FLUSH TABLES WITH READ LOCK`, `FOR EXPORT` and `BACKUP STAGE BLOCK_COMMIT`, none of which got an OK. A schema change and a step of a sequence got 1290.

The commit got 1290 once the primary had learned its fate, and 1180 if it was stopped first. With `innodb_flush_log_at_trx_commit = 1` it lost its connection, since it waits inside InnoDB.

**Load.** Sixteen payers ran beside sequences, savepoints, `synod_snapshot()`, index changes and a backup, through six switchovers. Nothing restarted or hung, and no payment was lost.
Strong reads that went from member to member between the switchovers never went back.

## What gets out by design

- The OK of a write that has changed rows in an open transaction, with its count of rows, its count of warnings and its insert ID.
- The OKs of the writes in a one-shot request, even "0 rows", in the same write as the 1290 or 1180 of its `COMMIT`. This is from reading.
- Estimates such as `TABLE_ROWS`, which show uncommitted changes too.

## Not tried

Bulk execution (the tests' client lacks the capability), session tracking, the query cache (which must be off), power cuts, an online `ALTER`, and a way back with a large redo log.
No backup, streamed copy or comparison was taken from a primary while it had an unchosen commit. By reading, a copy has only what the fence has let into the files, and a comparison waits until its position is chosen.

One doubt is left from reading. A strong read waits for what InnoDB has committed, and on a deposed primary an abandoned commit can have the position that its successor confirms. The gate stops any rows.
For an answer that uses no table, such as `SHOW TABLES`, only the check of the session's role does. [That was real, and is fixed](bugs/deposed-primary-took-its-own-commit-for-the-confirmed-one.md).
