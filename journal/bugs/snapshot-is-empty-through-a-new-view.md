# On MariaDB, a snapshot was empty through a new view

**Found by** an independent test of the fixes for snapshots.

**Problem.** Rows were copied to another table, and a view of that took the old name. An older snapshot saw no rows, and no error.

**Cause.** [The earlier fix](snapshot-loses-rows-after-a-change.md) counts changes of tables, and the table behind the view had none.

**Fix.** A view is counted too, as its file gets its name. A plain read gets 1412 if its transaction has a metadata lock on a view that is newer than its snapshot. That covers views inside views and inside functions.

Marking the tables behind the view was weighed and dropped, since any `CREATE VIEW` would then fail the transactions that read those directly.

**Cost.** A view with a new name is refused too, as a new table is. After the 1412, the transaction's other plain reads get it as well. A member remembers the name of each view that has changed since it started.

**Tests.** `tests/fixed-bugs/snapshot-is-empty-through-a-new-view.py`.
