# A payment after a check and a `BEGIN` read `aborted`

**Found by** an independent test of the second fixes to transaction IDs.

**How it showed.** On MariaDB with autocommit off, a client took an ID, called a procedure that read in a transaction of its own, said `BEGIN`, and paid. The ID read `aborted`. So it did if `SET autocommit = 1` had ended a `BEGIN` without writes.

**Cause.** Both counted as the end of an attempt, and spent the ID, though nothing had tried to write.

**Fix.** Both make the ID [doubtful](read-spends-an-id.md) unless the client has tried a write, so the payment reads `unclear`.

**What is left.** The test also met a few such sessions with `LOCK TABLES`, among random ones. Those were not examined.

**Test.** That script in `tests/fixed-bugs`.
