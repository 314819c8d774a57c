# A verified PostgreSQL backup could not be restored

**Found by** an independent test of backups.

**Problem.** With `synchronous_standby_names` in a member's `postgresql.auto.conf`, which does the member no harm, the restore waited for ever.

**Cause.** A restore ends with a server in single-user mode. That obeyed the member's file, and had neither the pinned settings nor the operator's options. `verify` ran it too, but only the restore made it write.

**Fix.** That server gets the new cluster's `max_connections` and options, and an empty `postgresql.auto.conf`. It waits for no standby, archives nothing and loads no worker.
A new cluster's first server still has no options: they may name a file that only the members will have.

**Cost.** The limits with which a restore runs become the new cluster's minimum at once, and not only at its first start.

**Test.** `tests/fixed-bugs/verified-backup-cannot-be-restored.py`.
