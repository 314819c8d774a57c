# A declined payment reads `unclear` (open)

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** With autocommit on, a guarded `UPDATE` matches no row. The connection's next commit makes its ID `unclear`.

**Cause.** A session keeps every spent ID, in case its attempt goes on.

**A failed attempt.** A request that ended with the count of a write let a spent ID go, since drivers retry only after errors. An independent test of the fix showed in two ways that a payment which was made then read `aborted`.
pgJDBC cuts one call into several requests, and nothing on the wire marks the first. And a check may write no row of a temporary table. A needless `unclear` is the lesser harm, so the rule is undone.

**Tests.** `tests/known-bugs/postgres-declined-payment-reads-unclear.py` shows the bug. `postgres-call-that-the-driver-cuts-reads-aborted.py` and `postgres-empty-scratch-write-lets-a-payment-read-aborted.py`, in `tests/fixed-bugs`, fail with that rule.
