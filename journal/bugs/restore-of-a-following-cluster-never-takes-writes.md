# A restore from before the cut-over never took writes

**Found by** an independent test of backups.

**Problem.** A MariaDB cluster that was restored to a point before its cut-over refused all writes, and no command opened it.

**Cause.** The rows had the table by which a cluster knows that it follows an old server. The follower's password is not in a backup, so no cut-over could drop it.

**Fix.** After the replay, the restore drops that table and the follower's account. A point that holds only a part of one of the old server's transactions stays closed to writes, as before.

At first the restore refused such a point. An independent test of that fix found that `backup verify` then failed for good on a sound archive, since its trials end at each backup.

**Cost.** One more start of the server, for such rows only. The restored cluster takes writes whatever the old server does, as any restored cluster does beside its original.

**Tests.** The script of this name in `tests/fixed-bugs`, and `backup-amid-a-followed-transaction-fails-verify.py`.
