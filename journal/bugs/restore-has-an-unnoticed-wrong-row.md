# A restore had a wrong row that nobody had noticed

**How it showed.** A backup came from a member with a wrong row, before any pass of the comparison. A restore had that row. And one with a wrong default in a table passed `verify`.

**Cause.** A restore compared its backup with nothing, and the sums covered only rows.

**Fix.** A restore of an unconfirmed backup first replays an older one up to it. If the two differ, it takes the older if that is confirmed, and otherwise fails, since nothing tells which is right.
`--backup` names one, and skips the comparison. The sums now cover each table's definition. Views, triggers, routines and accounts [came later](backup-with-a-wrong-routine-passes.md).

**Test.** `backup::witnesses::a_restore_has_no_wrong_row_that_nobody_has_noticed` and `a_backup_with_a_wrong_definition_fails_verification`.

**Cost.** Such a restore fetches two backups, replays the log between them, and sums all rows twice; not measured. With one member, or without the comparison, that is every restore that has an older backup.

**Attack.** Two sound backups were not taken to differ, with partitions, history, a sequence, computed columns, `FULLTEXT`, rolled back inserts and another time zone, character set and mode between them.

**What is left.** An unconfirmed backup with no older one is restored with its wrong row, and a note. Once the log no longer starts at the founding, the archive has that row from one member alone, so no check of it can tell.
A refusal would also hit every first backup of a cluster of one, which nobody can confirm. No fix was built. `a_restore_of_a_first_backup_has_no_wrong_row` is expected to fail.
