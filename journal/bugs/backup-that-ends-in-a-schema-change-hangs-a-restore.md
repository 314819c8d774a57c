# A backup that ended in a schema change hung a restore

**Found by** an independent test of backups. Release 97bbc832 restores it.

**Problem.** On MariaDB, `backup verify` could not compare such a backup with an older one, and `restore` and `prune` waited for ever. Beside a loop of schema changes, 17 of 20 backups of a primary ended so.

**Cause.** A replay runs a schema change only once its result follows. The older backup's replay went on to the result, and then counted as being at another position. The replay from the founding did not go on, and waited.

**Fix.** Both go on to the result, and count as being at the change. If the archive lacks the result, the log has no say.

**Cost.** None.

**Tests.** `tests/fixed-bugs/backup-that-ends-in-a-schema-change-hangs-a-restore.py`, which failed at 92187778.
