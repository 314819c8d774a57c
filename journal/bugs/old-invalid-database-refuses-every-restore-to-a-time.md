# An old invalid database refused every restore to a time

**Found by** an independent test of the fixes to backups.

**Problem.** After one cancelled `DROP DATABASE` on PostgreSQL, each `--time` and `--before` was refused.

**Cause.** Any invalid database counted as an early effect of what follows the point.

**Fix.** The restore replays one position further, and refuses only if that drops the database. Otherwise it warns, since the cluster had the same invalid database at that point.
To excuse what was invalid in the backup would miss a `DROP` that was cancelled after it.

**Cost.** A second replay, with room for a second copy, and only if a database is invalid.

**Tests.** The script of this name in `tests/fixed-bugs`.
