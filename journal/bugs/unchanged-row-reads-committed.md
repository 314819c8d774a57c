# On the row store an `UPDATE` that changed nothing read `committed`

**Found by** an independent test of transaction IDs.

**Problem.** The client heard of no changed row, and the ID read `committed`.

**Cause.** The row was written and logged even if it was as before.

**Fix.** It is only locked, as on MariaDB.

**Cost.** Such an `UPDATE` no longer gives 1020 to a transaction with an older snapshot that writes the row later.

**Tests.** `tests/fixed-bugs/unchanged-row-reads-committed.py`.
