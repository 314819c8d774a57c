# A restore had an altered trigger

**How it showed.** One byte of a trigger's file went bad on a member. `verify` passed its backup, and the restored cluster charged 90 for 10.
It was known before, and a reviewer of operations showed it at da5c29de.

**Cause.** The files of triggers and views have neither a checksum nor a version, so nothing kept a sum of them.

**Fix.** Only schema changes write these files, so each change notes their sums in `synod-texts`. A file that was damaged when a change began stays marked. A member with such a file makes no
checkpoint. It goes on serving, since a mistake here that all members made alike must not cost the rows. The times in the files cannot serve as versions: a session can set its clock, and a rename keeps them.

**Test.** `backup::texts::no_backup_is_taken_of_an_altered_trigger_or_view`.

**Cost.** One more small file is written at each schema change, without a sync; not measured. A member whose owner has altered a view outside the log is no donor. The sums start anew after a rebuild, or a crash inside a change.

**Attack.** One schema change that failed without effect, and a restart, lost all the sums, since such a change leaves no marker. They are now saved for it too, and removed while a change runs. The test has that step.
That costs a false alarm, found by reading, on a member that went back to an earlier build and changed a view there, if its last change under each build failed. `REPAIR VIEW` and renames raised no false alarm.

**Before a member's first change.** An upgraded or a rebuilt member had no sums until then. A start that finds none now takes and saves them, unless a crash has cut a change short.
The test is `backup::texts::no_backup_is_taken_of_a_view_that_is_altered_before_a_members_first_schema_change`. Such a start reads every definition's file once; not measured.
The false alarm above can now also follow a start without a marker. Damage from before that start is taken for right, and is left to [the comparison of backups](backup-with-a-wrong-routine-passes.md).
Seven kills of a sole member inside a change of a view, of a trigger, or of the name of a table with triggers raised no false alarm at the next start. Nor did an adoption.
