# A function that lost a deadlock read `unclear` after `ROLLBACK`

**Found by** an independent test of clients.

**Problem.** `SELECT pay()` got 1213, and its client rolled back. The connection's next commit made the ID `unclear`.

**Cause.** The ID stayed doubtful, since a `ROLLBACK` with nothing open spent nothing.

**Fix.** The client's own `ROLLBACK` spends a doubtful ID whose attempt was denied.

**Cost.** None.

**Tests.** `tests/fixed-bugs/deadlocked-function-reads-unclear.py`.
