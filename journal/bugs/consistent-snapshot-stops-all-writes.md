# `WITH CONSISTENT SNAPSHOT` stopped all writes for 5 s

**Found by** an independent check of clients' records against the promises.

**Problem.** About one such start in 8,000 on a MariaDB primary got 1205, and all commits waited for it.

**Cause,** from the code. The snapshot's hook waited for a round under `LOCK_commit_ordered`, which the round's commit needs.

**Fix.** Since [each request is confirmed](read-committed-misses-a-payment.md), the statement waits before it starts. With that alone, none of 16,129 starts failed. The hook now never waits for that statement either.

**Cost.** None beyond that fix's.

**Tests.** `consistent-snapshot-stops-all-writes.py`.
