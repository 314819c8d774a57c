# A prepared `UPDATE` got 1615 for every batch after its table had changed

**Found by** an independent test of the answers to batches.

**Problem.** After any `ALTER TABLE`, a statement in a driver's cache failed for as long as its connection lasted.

**Cause.** With a replication library loaded, `execute_bulk_loop` prepares a statement anew only if its kind takes all rows of values at once.

**Fix.** The outdated statement is marked as an `INSERT` as it fails, so the server replaces it and runs the new one. If that cannot be prepared, the mark is taken back. Turning `wsrep_on` off for that moment was weighed and dropped, since a mistake there would let a write miss the log.

**Cost.** It relies on one more detail of MariaDB 10.11.

**Tests.** `tests/fixed-bugs/batch-fails-for-ever-after-a-change.py` and `batch-outlives-changes-of-its-table.py`.
