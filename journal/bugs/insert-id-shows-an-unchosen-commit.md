# An insert ID or a `CALL`'s count told of a commit that was never chosen

**Found by** a review of the manual's caveats, and an independent test of answers.

**Problem.** `UPDATE ... SET n = LAST_INSERT_ID(n + 1)` gave 5001 from a counter that never left 100. A `CALL` counted a row of such a commit.

**Cause.** The gate let any OK pass after a write in an open transaction. A procedure's `EXECUTE IMMEDIATE` passed for the client's own write.

**Fix.** An OK with an insert ID is a read. If it was collected in a request that ends in 1290 or 1180, only that error is sent. No statement of a stored program counts as the client's own.
The count of a client's own write still leaves early, since it tells of uncommitted work. The `COMMIT` or `ROLLBACK` waits in its place.

**Cost.** A round for each insert with `AUTO_INCREMENT` that is a request of its own in an open transaction. No rate was measured.

**Tests.** `insert-id-shows-an-unchosen-commit.py`, `call-counts-an-unchosen-row.py` and `some-shape-of-answer-shows-an-unchosen-commit.py`.
