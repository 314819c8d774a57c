# A verified PostgreSQL backup failed or hung in the last step of its restore

**Found by** an independent test of the fixes to backups.

**Problem.** With `standard_conforming_strings = off` in the options file, the restore failed as it made its roles. [An earlier fix](restore-forgets-commit-times.md) had given that step the file, so no release had this.
And if a prepared transaction had altered the user, the same step waited for ever.

**Cause.** The server that makes the roles took every setting from the file, and had no limit on a wait for a lock.

**Fix.** It pins what its statements rely on, and logs none of them. After a second's wait for the role, it fails and says to name another `--user`.

**Still so.** `verify` does not run that step, since it knows no user.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-options-spoil-a-restore.py` and `prepared-change-of-a-role-hangs-a-verified-restore.py`.
