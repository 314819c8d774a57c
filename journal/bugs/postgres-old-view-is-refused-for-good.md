# An old view was refused for good

**Found by** an independent test of [another fix](postgres-snapshot-is-wrong-after-a-migration.md), which had caused it.

**Problem.** A view that was made over 2^31 transactions ago got 40001 at every read on a replica, and above `READ COMMITTED`.

**Cause.** The check took a catalog row's writer from its header, where a frozen row keeps the old number. After the numbers have wrapped, that seems newer than every snapshot.

**Fix.** A frozen row counts as older than every snapshot.

**Cost.** None.

**Tests.** `tests/fixed-bugs/postgres-old-view-is-refused-for-good.py`.
