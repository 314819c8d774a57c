# binlog_row_metadata = MINIMAL stops all writes

**Found by** an independent test.

**Problem.** Both replicas stopped at the next update.

**Cause.** Without the full metadata a table seems to have no key, so the check of before images had none to compare.

**Fix.** The setting is required, and is put back within a second. A write set that was made meanwhile is rolled back with 1213.

**Cost.** The check of each write set also walks the fields of its table maps. That was not measured.

**Tests.** `tests/fixed-bugs/minimal-row-metadata-stops-all-writes.py`.
