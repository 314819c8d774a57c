# A crash amid a grant opens the closed server

**Found by.** An independent test of moving in.

**Problem.** The closed server crashes while it applies a statement about accounts. Until it applies that again, the cut-over's own account can write through `PUBLIC`'s grants. Other accounts stay out. The test also saw it once without a crash.

**Cause.** The first procedure restores the hidden grants on disk, so that the statement finds them, and a restart forgets `tx_read_only`.

**Tried, and failed.** The first procedure marked that account's password as expired before it restored the grants, and the second took the mark off. A restart keeps that, and an expired session cannot write.
`account-changes-open-the-closed-server.py` passed. But the grants must be loaded for the statement, and the mark is loaded with them. So for as long as a statement waited for a lock, the only account that can log in could run no query:
the script waited 60 s in vain to read the process list. An operator could neither see nor end that wait. It was taken out.
Marking the password only after the loading would leave a gap, and would still keep that account from starting replication after the crash.

Restoring the grants only for a statement that names `PUBLIC`, a role or that account was considered. That only narrows the gap, and a name that it missed would stop replication.

**Tests.** `tests/known-bugs/crash-amid-a-grant-opens-the-closed-server.py`.
