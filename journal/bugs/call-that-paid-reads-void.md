# A call that had committed rows read `void`

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** A migration's handler took the 1061 of a `CREATE INDEX`, and its `UPDATE` then committed. The ID read `void`, which says to run it again.

**Cause.** The change took the ID, and [a failed change now reads `void`](failed-change-reads-committed.md). Later commits got other IDs.

**Fix.** A stored program's schema change goes under the ID's sequel, so the ID reads `unclear`.
Holding the ID again after a failure would keep `committed` for a change that succeeds. But a lookup would have to fence the session a second time, and older builds would not.

**Cost.** A call whose first commit is a schema change reads `unclear`, and read `committed`.

**Test.** That script in `tests/fixed-bugs`.
