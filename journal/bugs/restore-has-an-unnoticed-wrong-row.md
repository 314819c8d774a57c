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

The backup and the log lead to just the rows that its member has later. So a later comparison vouches for a restore of that later position. It also vouches for earlier ones, because a wrong row stays wrong: a transaction that meets it
does not fit, and that costs the member its rows. Only schema changes and cascades check no rows. So each store reports the last position at which one may have removed or rewritten something, and the backup is **confirmed from there on**.
If no archiver runs, `create` archives the log up to that position itself, and the checkpoint keeps that log meanwhile. An earlier position needs one of the other witnesses.
On MariaDB a rewrite is told by the statement's words, which errs towards one. A store that has restarted knows nothing of the time before, so any store may answer.

The comparison goes on where it was after a schema change or a failure (`verify/sweep.rs`). A rename or an exchange of partitions can move a wrong row into a table that is done. So it notes the IDs that InnoDB has for each table,
and ends only at a snapshot in which every table has been compared under its present IDs.

## Backups beside schema changes

The first version confirmed nothing if any table had been rewritten since the checkpoint, and `create` then failed. The outside check showed that at once: its clients drop tables all the time. A backup of 2 TB takes six hours, so one scratch
table would have failed every nightly backup. That version also began its comparison anew after each schema change on MariaDB, and gave up 30 s after its first failure, even if the second came hours later. These were weighed:

| option | why not |
|---|---|
| Judge by table | A scratch table that the backup holds, and that is emptied every hour, still fails every backup |
| Have all members sum a table before a change destroys it | Dropping a large table would stop the log for as long as reading it takes |
| Take the copy again | It costs hours, and meets the next change |
| Replay from the last confirmed backup within `create` | It needs the engine's programs and room for all rows on that machine, and a first backup has no such witness |
| Compare at the backup's own position | MariaDB's snapshots do not outlast a schema change |
| Always confirm from the comparison's end on | It needs no rule about rewrites. But every backup without an archiver would carry hours of log, and fail if that is trimmed |
| **Confirm from the last rewrite on** | Chosen. It needs no guess about rows that are gone, and nothing changes if no table was rewritten |

Only the last was built. On MariaDB each schema change still ends the snapshot. With changes back to back, a few milliseconds apart, the comparison got nowhere for 30 s, and `create` failed. With half a second between them it succeeds.
Letting a snapshot hold the next change back would mend that, but would also stop all commits for that long, so `create` waits for a pause instead.

## Other ways to erase a wrong row

The first version looked only at schema changes. But the log has no row of a foreign key's cascade. A backup had a wrong fee, a `DELETE` of its account removed that on all members, the comparison confirmed the backup, and a restore had the wrong fee
(`a_row_that_a_cascade_removes_before_the_comparison_is_not_restored`). While any foreign key cascades, every record now counts as a rewrite. Such a cluster's backups are confirmed from the comparison's end on, and need the log up to there.
By reading, a `GRANT`, a `REVOKE`, a new password and a `CREATE ... IF NOT EXISTS` can mend a wrong object in the same way, so they count too. The value of a sequence is compared by no witness.

Also tried by hand, with success: a backup by this build of members that all run 0f3f3aec, and of a mixed cluster, and its restore.

## The witnesses

**What was tried.**

- The first fix replayed any older backup. But backups mostly come from the same member, and two of those have the same wrong row. An unconfirmed one can now only speak against another.
- A refusal alone was rejected at first, since it would hit every backup until two passes had ended, and every backup of a cluster of one. Comparing at once, and trusting a sole voter, answer both.
- Sums taken by all members at the checkpoint's own position would need no rule about schema changes. But `mariadb-backup` tells its position only afterwards, when the others have passed it.
- Counting every schema change as a rewrite would need no classification, but would fail a backup for each `CREATE TABLE` during it.

Two sound backups were not taken to differ, with partitions, history, a sequence, computed columns, `FULLTEXT`, rolled back inserts and another time zone, character set and mode between them.

**Tests.** `backup::confirming`, and in `backup::witnesses`: `a_restore_of_a_first_backup_has_no_wrong_row_if_the_log_starts_later`, `a_pass_confirms_no_backup_whose_table_was_dropped_in_between` and `a_restore_has_no_wrong_row_that_nobody_has_noticed`.

**Cost.** Each backup reads all rows once more on every voter, without pacing; that was not measured. The member keeps its checkpoint until then. `--no-compare` leaves the comparison out, for a time when no second member serves,
and a restore then needs a replay or the backup's name. Backups of earlier releases are restored as before, with a note if they are unconfirmed.

## Two holes that a review found

**A pass of the continuous comparison also confirmed a backup from the last rewrite on.** Only the comparison in `create` follows a rename. A pass walks the tables by name, so a swap of two tables takes a wrong row behind it,
and it ends without a finding. A backup stays confirmed whatever the next pass finds. That was played by hand: one member had an extra row, and its table was swapped with another during each pass. After three passes the backup was confirmed, and a plain restore had the row.
A pass again confirms a backup only if nothing has been rewritten since.
To confirm more, it would have to say at which position it began.

**Tables named like devices had no IDs.** The server stores `aux` as `aux@@@`, so the lookup missed it, and a wrong row could be renamed into it unnoticed. `a_wrong_row_that_moves_behind_the_comparison_is_found` now has such a table.

**What is left.** A store of 0f3f3aec reports no IDs. So the comparison of its backup misses a swap of two tables with one definition.
