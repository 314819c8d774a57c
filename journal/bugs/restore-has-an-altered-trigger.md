# A restore had an altered trigger

**How it showed.** One byte of a trigger's file went bad on a member. `verify` passed its backup, and the restored cluster charged 90 for 10.

**Cause.** The files of triggers and views have neither a checksum nor a version, so nothing kept a sum of them.

**Fix.** Only schema changes write these files, so each change notes their sums in `synod-texts`. A file that was damaged when a change began stays marked. A member with such a file makes no
checkpoint. It goes on serving, since a mistake here that all members made alike must not cost the rows. The times in the files cannot serve as versions: a session can set its clock, and a rename keeps them.

**Test.** `backup::texts::no_backup_is_taken_of_an_altered_trigger_or_view`.

**Cost.** One more small file is written at each schema change, without a sync; not measured. A member whose owner has altered a view outside the log is no donor. The sums start anew after a rebuild, or a crash inside a change.

**Attack.** One schema change that failed without effect, and a restart, lost all the sums, since such a change leaves no marker. They are now saved for it too, and removed while a change runs. The test has that step.
That costs a false alarm, found by reading, on a member that went back to an earlier build and changed a view there, if its last change under each build failed. The time before a member's first
change stays open, with a test. Taking the sums at the start was not tried. `REPAIR VIEW` and renames raised no false alarm.
