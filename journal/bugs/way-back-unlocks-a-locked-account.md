# Going back unlocked an account that was locked in the cluster

**Found by.** An independent test of moving in.

**Problem.** The account logged in to the reopened server, and deleted rows.

**Cause.** The reopening unlocked a list that was made at the cut-over. A replicated `ACCOUNT LOCK` leaves no trace on an entry that is locked already.

**Fix.** The closing marks its own locks, and only those are undone. They are lifted in the table around [each replicated statement](closed-server-takes-a-new-accounts-writes.md), so a lock that it sets has no mark. A negative limit of connections keeps those accounts out if the server crashes just then.

**Cost.** Those entries gain a `max_user_connections` of 0, which is the default.

**Tests.** `tests/fixed-bugs/way-back-unlocks-a-locked-account.py`, and `account-changes-open-the-closed-server.py` beside it.
