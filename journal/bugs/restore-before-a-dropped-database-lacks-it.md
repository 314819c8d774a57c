# A restore to before a `DROP DATABASE` lacked the database

**Found by** an independent test of backups.

**Problem.** `restore --before ID` succeeded on PostgreSQL, and a login got "cannot connect to invalid database".

**Cause.** The server marks the database invalid and removes its files before it commits, and the ID named the commit.

**Fix.** Such a statement now [commits its ID's sequel before its first effect](postgres-lost-drop-database-reads-aborted.md), and `--before` finds a sequel too.
Ending the WAL at the last commit before the point was proposed. But the statement waits for a checkpoint between its steps, so on a busy cluster other commits lie in between.

That helped only a client that had taken an ID, as an independent test of the fix showed. So `--before` and `--time` now also look for an invalid database after the replay, and refuse.
Making it valid again was rejected: the primary throws its dirty pages away, so a backup from that time can lack rows.

**Cost.** The commits that others made during the `DROP` are left out too. A `DROP` that was cancelled long ago leaves the same mark, which [a later fix](old-invalid-database-refuses-every-restore-to-a-time.md) tells apart.
After recovery the server reports that transaction as aborted in both cases.

**Test.** `tests/fixed-bugs/restore-before-a-dropped-database-lacks-it.py` and `restore-to-before-a-drop-without-an-id-lacks-the-database.py`.
