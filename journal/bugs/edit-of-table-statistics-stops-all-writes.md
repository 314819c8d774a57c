# An edit of InnoDB's statistics stops all writes

**Found by** an independent test.

**Problem.** Both replicas stopped at an `UPDATE` of `mysql.innodb_table_stats`.

**Cause.** InnoDB writes those rows on each member by itself, so the before image did not fit.

**Fix.** A transaction that has written either table of statistics is refused at its commit. Keeping the edit on the primary would have lost it in silence at a failover.

**Cost.** Plans cannot be pinned in this way.

**Tests.** `tests/fixed-bugs/edit-of-table-statistics-stops-all-writes.py`.
