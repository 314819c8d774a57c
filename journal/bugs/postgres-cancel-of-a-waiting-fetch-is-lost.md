# The cancel of a waiting `FETCH` was lost

**Found by** an independent test of [the first fix](postgres-cancel-is-lost.md).

**Problem.** A `FETCH`, or a query that its driver prepares first, ran to its end though it was cancelled while it waited for its replica.

**Cause.** Only the start of a query raised the remembered cancel.

**Fix.** So do the analysis of a statement, the start of any other statement, and a further row of an open portal. `ROLLBACK` and its kin never fail for it.

**Cost.** A portal that is resumed works until its next row before it fails.

**Tests.** `tests/fixed-bugs/postgres-cancel-of-a-waiting-fetch-is-lost.py`.
