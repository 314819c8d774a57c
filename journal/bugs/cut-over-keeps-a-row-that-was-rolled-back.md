# The cluster opened with a row that the old server had rolled back

**Found by.** An independent test of moving in.

**Problem.** A transaction used a temporary table, and a trigger with a savepoint, after its table had been compared. The cut-over succeeded, and the two differed. No release had this: 97bbc832 stops at every logged `ROLLBACK TO`.

**Cause.** The follower had learnt to go back to the last savepoint of that name. But a trigger's savepoints end with it, and the binlog does not say where. After a `ROLLBACK TO` inside a statement, the server even logs the row of a later statement that fails.

**Fix.** Each logged `ROLLBACK TO` makes the cut-over compare again, as a bulk load does. Following stops at one that stands amid a statement's rows, or whose savepoint may do so.
Stopping at every name that is set twice was considered and left out, since applications reuse their names.

**Cost.** A cut-over of a large database refuses if such a transaction comes during its comparison. The following cluster may still serve the row, until a cut-over names the difference.

**Wrong guess.** That a trigger's savepoint always follows rows without the flag that ends a statement. In the script's first case they have it, so only the comparison catches that one. The same trigger as `BEFORE INSERT` logged no savepoint at all.

**Tests.** `tests/fixed-bugs/cut-over-keeps-a-row-that-was-rolled-back.py`.
