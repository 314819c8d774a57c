# A crash at the end of `CREATE TABLE ... LIKE` a sequence left one without its row

**Found by** an independent check of the record.

**Problem.** That member served, but each use of the sequence there got 1032. The statement also made a cached sequence, which `CREATE SEQUENCE` may not.

**Cause.** A `CREATE TABLE` counts as whole once its `.frm` is there. The server writes a sequence's row after the table, and does not flush it.

**Fix.** A `CREATE TABLE` that would leave a sequence is refused before it is logged, by the definition that its rehearsal gives. So is an `ALTER TABLE` that turns a table into one.
`CREATE SEQUENCE` never counted as whole after a crash.

**Cost.** Those statements get 1235, and must be written as `CREATE SEQUENCE`.

**Test.** `tests/fixed-bugs/crash-leaves-a-copied-sequence-without-its-row.py`.
