# A snapshot showed a wrong sum after a migration

**Found by** an independent test of [the first fix](postgres-snapshot-loses-rows-after-a-change.md).

**Problem.** After a swap of columns, a split of a partition, a view in a table's place, the loss of a last child, or a rewrite that the reader's own `GRANT` hid, a snapshot showed a sum that the table never had.

**Cause.** The check looked only at tables' files, names and lists of children, and trusted a catalog row that the transaction itself had written.

**Fix.** It also gives 40001 if a column has another's former name, if a view has a table's name or a new definition, and if a partition is new beside a default one or one that was attached anew.
A table whose row is newer has its children compared even if it has none left. A transaction that has written over a newer row sees two versions of that, and is checked as if it had not.

**Cost.** Above `READ COMMITTED` and on replicas, a lookup in the catalog cache for each column of each table in a statement. That was not measured. A snapshot from before a new partition is refused if the table has a default one, even if no row has moved.

**Tests.** `tests/fixed-bugs/postgres-snapshot-is-wrong-after-a-migration.py`.
