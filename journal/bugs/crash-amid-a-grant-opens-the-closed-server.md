# A crash amid a grant opens the closed server

**Found by.** An independent test of moving in.

**Problem.** The closed server crashes while it applies a statement about accounts. Until it applies that again, the cut-over's own account can write through `PUBLIC`'s grants. Other accounts stay out. The test also saw it once without a crash.

**Cause.** The first procedure restores the hidden grants on disk, so that the statement finds them, and a restart forgets `tx_read_only`.

**Not fixed.** No fix has been tried. Restoring the grants only for a statement that names `PUBLIC`, a role or that account was considered. That only narrows the gap, and a name that it missed would stop replication.

**Tests.** `tests/known-bugs/crash-amid-a-grant-opens-the-closed-server.py`.
