# Open: an edit of InnoDB's statistics stops all writes

**Found by** an independent test of the fixes to `dispute void`.

**How it shows.** Both replicas stop at an `UPDATE` of `mysql.innodb_table_stats`.

**Cause.** Each member writes those rows by itself, with its own time, but a user's change of them is logged.

**Left to try.** No fix has been built. The primary could refuse a write set with those tables, though dumps of `mysql` write to them.

**Test.** The script of this name in `tests/known-bugs`.
