# A failover in CREATE DATABASE made a member's backups useless

**Found by** an independent test of what is reported of other PostgreSQL clusters.

**Problem.** On PostgreSQL 17 and 18, every restore from that member failed with "invalid segment number 0".

**Cause.** The barrier had stopped the deposed primary between writing `pg_filenode.map.tmp` and renaming it. Nothing removed that file, and `pg_checksums` rejects its name.

**Fix.** Each start removes such drafts. A restore starts a server too, so backups that have one already can be restored.

**Cost.** One more listing of the databases' folders at each start.

**Test.** `tests/fixed-bugs/postgres17-failover-leaves-backups-unrestorable.py`.
