# A restore trusted a confirmed backup that a replay contradicted

**Found by** an independent test of backups.

**Problem.** A replica's disk lost a page's write while the server still had the page in memory. Its backup lacked the payment, and was confirmed, verified and restored.

**Cause.** The comparison reads the member's memory, and the copy came from its disk. Only a replay can speak for the copy, and a restore skipped that for a confirmed backup.

**Fix.** A restore [asks for a replay](prune-keeps-only-a-wrong-backup.md) whatever the standing. If a whole log contradicts the backup, the log is restored. If a confirmed older backup does, the operator must choose: falling back in silence would be wrong whenever the older is the bad one.
Storing the members' sums with the backup was proposed, but no sums of one position exist: the comparison reads each range at another moment.

**Cost.** A restore fetches and replays two backups, unless `--backup` names one.

**Left open.** A MariaDB backup to which no log leads has no such witness, and nothing knows how new InnoDB's pages should be.

**Test.** The case `mariadb` of `tests/fixed-bugs/confirmed-backup-lacks-a-payment.py`, and `witnesses::confirmed_backups_that_share_a_fault_...`.
