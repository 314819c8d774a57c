# `tail --follow` hung once its members were replaced

**How it showed.** It printed nothing more after the only member of its file had been removed. Who found it was not recorded.

**Cause.** Each poll began with the members of the file alone.

**Fix.** A poll also asks those that the last one has found, which helps an archiver too. `tail` polls every 3 s, even while the log is never quiet.

**Test.** `tailing::tail_outlasts_all_the_members_that_its_file_had_listed`.

**Cost.** A poll every 3 s for each `tail`.
