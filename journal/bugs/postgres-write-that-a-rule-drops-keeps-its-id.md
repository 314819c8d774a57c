# A write that a rule dropped left its ID to the next payment

**Found by** an independent test of PostgreSQL's transaction IDs.

**Problem.** After `ON INSERT DO INSTEAD NOTHING`, the ID read `committed` for the next insert.

**Cause.** Only the executor told of writes, and it never ran.

**Fix.** The tag that the client is sent spends the ID too. A hook on the parser would have missed cached statements.

**Cost.** None was measured.

**Tests.** `tests/fixed-bugs/postgres-write-that-a-rule-drops-keeps-its-id.py`.
