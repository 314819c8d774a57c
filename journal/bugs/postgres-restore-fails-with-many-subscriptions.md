# No restore with more than ten subscriptions

**Found by** an independent test of what is reported of other PostgreSQL clusters.

**Problem.** The restore panicked, and advised to raise a setting that the options file had raised.

**Cause.** The restore's last server had the default `max_replication_slots`.

**Fix.** It now [has the options of a member](verified-backup-cannot-be-restored.md).

**Cost.** None beyond that fix's.

**Test.** `tests/fixed-bugs/postgres-restore-fails-with-many-subscriptions.py`.
