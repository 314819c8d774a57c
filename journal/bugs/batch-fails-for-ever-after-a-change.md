# A prepared `UPDATE` gets 1615 for every batch after its table has changed (open)

**Found by** an independent test of the answers to batches.

**Problem.** After any `ALTER TABLE`, a statement in a driver's cache fails for as long as its connection lasts.

**Cause.** With a replication library loaded, `execute_bulk_loop` prepares a statement anew only if its kind takes all rows of values at once.

**A failed attempt.** The outdated statement was marked as an `INSERT` as it failed, so that the server replaced it and ran the new one. An independent test of the fix got two wrong OKs from that, so it is undone:

- The server answered a `DELETE ... RETURNING` without its columns, and the client took each row for the OK of a later request.
- Under `LOCK TABLES`, through a view that was made since the preparation, a batch lost its first row. An `INSERT` took that path with no help, which [has been mended](reprepared-insert-loses-its-rows.md).

Turning `wsrep_on` off for that moment was weighed and dropped, since a mistake there would let a write miss the log.

**Tests.** `tests/known-bugs/batch-fails-for-ever-after-a-change.py` shows the bug. `batch-with-returning-shifts-later-answers.py` and `reprepared-batch-loses-its-first-row.py`, in `tests/fixed-bugs`, fail with the attempt.
