# A restore erased commit times

**Found by** an independent test of backups.

**Problem.** With `track_commit_timestamp` on in both PostgreSQL clusters, restored rows had no commit time.

**Cause.** The restore's last server ran without that option, and so deleted those files.

**Fix.** It now [has the options of a member](verified-backup-cannot-be-restored.md).

**Cost.** None beyond that fix's.

**Test.** `tests/fixed-bugs/restore-forgets-commit-times.py`.
