# A former primary's sessions read the next epoch's rows

**Found by** an independent test of answers.

**Problem.** With `wsrep_sync_wait = 0`, they said `primary` and showed a successor's commits.

**Cause.** Sessions are closed one by one, and only a strong read checked that its role still lasted.

**Fix.** The gate voids any answer of such a session, unless it is the outcome of a commit, or a denial. A local read checks its role at each table.

**Cost.** None.

**Tests.** `session-outlives-its-primary.py`.
