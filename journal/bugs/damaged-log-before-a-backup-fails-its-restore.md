# A damaged segment before a backup failed its restore

**Found by** an independent test of [another fix](backup-that-ends-in-a-schema-change-hangs-a-restore.md), which had caused it.

**Problem.** A restore at a sound backup's own position failed if the segment with that position was damaged.

**Cause.** The plan for the replay from the founding now read that record, and its error ended the restore.

**Fix.** The log then has no say, as when that replay fails.

**Cost.** None.

**Tests.** `tests/fixed-bugs/damaged-log-before-a-backup-fails-its-restore.py`.
