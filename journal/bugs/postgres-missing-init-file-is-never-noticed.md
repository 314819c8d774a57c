# The loss of an unlogged table's `_init` file was never noticed

**Found by** an independent test of the core.

**How it showed.** Once that member was the primary, each use of the table got `could not open file`, and status said healthy.

**Cause.** The census left those files out.

**Fix.** They are counted with the [notes of pages](../postgres-page-notes.md), at the cost of one small file each.

**Test.** `the_empty_file_that_marks_an_unlogged_table_is_missed_too`. New tables are now logged, so it makes such a file as an earlier release would have.
