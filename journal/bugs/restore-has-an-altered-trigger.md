# A restore had an altered trigger

**How it showed.** One byte of a trigger's file went bad on a member. `verify` passed its backup, and the restored cluster charged 90 for 10.

**Cause.** The files of triggers and views have neither a checksum nor a version, so nothing kept a sum of them.

**Fix.** Only schema changes write these files, so each change notes their sums in `synod-texts`. A file that was damaged when a change began stays marked. A member with such a file makes no
checkpoint. It goes on serving, since a mistake here that all members made alike must not cost the rows. The times in the files cannot serve as versions: a session can set its clock, and a rename keeps them.

**Test.** `backup::texts::no_backup_is_taken_of_an_altered_trigger_or_view`.

**Cost.** One more small file is written at each schema change, without a sync; not measured. A member whose owner has altered a view outside the log is no donor. The sums start anew after a rebuild, or a crash inside a change.
