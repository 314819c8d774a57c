# A restore had a wrong row that nobody had noticed

**How it showed.** A backup came from a member with a wrong row, before any pass of the comparison. A restore had that row. And one with a wrong default in a table passed `verify`.
Who found it was not recorded.

**Cause.** A restore compared its backup with nothing, and the sums covered only rows.

**Fix.** A restore of an unconfirmed backup first replays an older one up to it. If the two differ, it takes the older if that is confirmed, and otherwise fails, since nothing tells which is right.
`--backup` names one, and skips the comparison. The sums now cover each table's definition. Views, triggers, routines and accounts [came later](backup-with-a-wrong-routine-passes.md).

**Test.** `backup::witnesses::a_restore_has_no_wrong_row_that_nobody_has_noticed` and `a_backup_with_a_wrong_definition_fails_verification`.

**Cost.** Such a restore fetches two backups, replays the log between them, and sums all rows twice; not measured. With one member, or without the comparison, that is every restore that has an older backup.

**Attack.** Two sound backups were not taken to differ, with partitions, history, a sequence, computed columns, `FULLTEXT`, rolled back inserts and another time zone, character set and mode between them.

**A first backup** had no witness. If the archived log starts at a founding without rows, a restore now replays it on empty rows, and compares the tables. Every member began with those rows,
so they count as a confirmed backup: if the two differ, it warns, and restores from the log alone. Accounts, views and routines are not compared, since the founders' users are unknown.
`a_restore_of_a_first_backup_has_no_wrong_row` and its twin on MariaDB show it. Such a restore now replays the whole log, and needs room for a second copy; not measured. If that replay fails, it warns and takes the backup.

**What is left.** If the log starts later, or the cluster was adopted or restored, the archive has that row from one member alone, so no check of it can tell.
A refusal would also hit every first backup of a cluster of one, which nobody can confirm. `a_restore_of_a_first_backup_has_no_wrong_row_if_the_log_starts_later` is expected to fail.
