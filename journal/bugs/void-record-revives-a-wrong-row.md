# A void record brought a wrong row back into a confirmed backup

**Problem.** A backup is confirmed from the last schema change before its comparison, since that change may have removed a wrong row. If an operator voided the change, a restore passed over it, and the backup stayed confirmed. It was found by reading.

**Fix.** A backup is unconfirmed whenever the catalog has a void record between its position and the one that it was confirmed from. Doing that only as a void arrives would miss older catalogs, and a race with `create`.
After it has archived that stretch of the log, `create` also checks that no forced recovery has given up the compared rows. A later one forks the cluster from the archive, which keeps the change.

**Test.** `confirming::a_backup_is_no_longer_confirmed_...`. The race with a forced recovery has none.

**A try to break it,** by somebody else, on three real MariaDB members with an archiver running. The first of three changes was voided, and in a second run the `DROP` that ended a swap of tables.
Each time the backup became unconfirmed, and stayed so after `backup verify`. A restore refused it, also at a position before the void record. A void record after the confirmed position left the backup confirmed. No fault was found. The race with a forced recovery was not tried.
