# A PostgreSQL backup failed near the disk's reserve

**Found by** an independent test of [another fix](sort-fills-the-disk-and-deposes-the-primary.md), which had caused it.

**Problem.** With less than 1.5 times `disk_reserve` free, no backup or small rebuild could be made, though writes worked.

**Cause.** A base backup collects its manifest in a temporary file, which the limit on queries' files refused.

**Fix.** That limit leaves out the processes that serve replication.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-backup-fails-above-the-reserve.py`.
