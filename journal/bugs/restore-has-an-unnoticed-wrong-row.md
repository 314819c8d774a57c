# A restore had a wrong row that nobody had noticed

**How it showed.** A backup came from a member with a wrong row, before any pass of the comparison. A restore had that row. And one with a wrong default in a table passed `verify`.

**Cause.** A backup is a copy of one member, and could be restored before anything had witnessed it. A later pass of the comparison also confirmed it although the wrong row's table had been dropped in between.

**Fix.** A restore uses a backup only if one of these has borne it out, or if `--backup` names it:

| witness | when |
|---|---|
| The other members | `synod backup create` ends by comparing all rows, and succeeds only if that confirms the backup. A third member that is wrong or down is left out, as long as one agrees whose rows are no copy of the same origin. The continuous comparison confirms too |
| Nobody, for a sole voter | Its rows are what clients read |
| A confirmed older backup | It is replayed up to the newer one, and the sums of their tables, definitions and other objects must agree |
| The log from a founding without rows | It is replayed on empty rows. If the tables differ, the log alone is restored |

A later comparison speaks for an earlier backup because a wrong row stays wrong: a transaction that meets it does not fit, and that costs the member its rows. A schema change checks no rows. So each store reports the last position at which
one may have dropped, emptied, renamed or rewritten a table, and a comparison confirms only backups from there on. On MariaDB that goes by the statement's words, and errs towards a rewrite. A store that has restarted knows nothing of the time before, so any store may answer.

**What was tried.**

- The first fix replayed any older backup. But backups mostly come from the same member, and two of those have the same wrong row. An unconfirmed one can now only speak against another.
- A refusal alone was rejected at first, since it would hit every backup until two passes had ended, and every backup of a cluster of one. Comparing at once, and trusting a sole voter, answer both.
- Sums taken by all members at the checkpoint's own position would need no rule about schema changes. But `mariadb-backup` tells its position only afterwards, when the others have passed it.
- Counting every schema change as a rewrite would need no classification, but would fail a backup for each `CREATE TABLE` during it.

Two sound backups were not taken to differ, with partitions, history, a sequence, computed columns, `FULLTEXT`, rolled back inserts and another time zone, character set and mode between them.

**Tests.** `backup::confirming`, and in `backup::witnesses`: `a_restore_of_a_first_backup_has_no_wrong_row_if_the_log_starts_later`, `a_pass_confirms_no_backup_whose_table_was_dropped_in_between` and `a_restore_has_no_wrong_row_that_nobody_has_noticed`.

**Cost.** Each backup reads all rows once more on every voter, without pacing; that was not measured. Where tables are altered or emptied during every backup, the command fails every time. `--no-compare` leaves the comparison out,
and a restore then needs a replay or the backup's name. Backups of earlier releases are restored as before, with a note if they are unconfirmed.
