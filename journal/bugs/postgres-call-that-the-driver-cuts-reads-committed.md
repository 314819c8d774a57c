# A call that pgJDBC cuts read `committed` after its first part

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** From the sixth run of `UPDATE ...; INSERT ... RETURNING *` on, the driver puts a Sync between the two. The ID read `committed` with the debit alone.

**Cause.** The first request is that of a single prepared `UPDATE`.

**Fix.** We had held that nothing marks it. Nothing in that request does, but an earlier one has: the driver parses all statements of a text in one request, and shares none with another text. So the session remembers each of the driver's statements behind which another was parsed. A transaction with no `BEGIN` that ends with one of them reads `unclear`.

**Cost.** Such a call reads `unclear` even if all its parts commit. A first part that the driver prepares anew by itself, as for parameters of other types, has no mark. So the manual still asks for `BEGIN`.

**Tests.** `tests/fixed-bugs/postgres-call-that-the-driver-cuts-reads-committed.py`.
