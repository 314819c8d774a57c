# A `RENAME TABLE` that changed nothing said that it was committed

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** A swap of tables failed after it had passed a trigger or a view, and got 1180. That came with [an earlier fix](failed-statement-takes-effect.md).

**Cause.** The server renames everything back, but writes those files anew, so the change is not void.

**Fix.** A failed `RENAME TABLE` keeps its own error unless it has changed a foreign key. It was not made void: replicas would skip it, and their triggers might then be worded otherwise.

**Cost.** Its ID still read `committed`, until [a later fix](failed-rename-reads-committed.md) made it void.

**Tests.** `tests/fixed-bugs/failed-rename-says-it-was-committed.py`.
