# A declined payment with a temporary table read `committed`

**Found by** an independent test of clients.

**Problem.** A function gathered accounts in a table `ON COMMIT DROP`, and paid nothing.

**Cause.** Rows of temporary tables, and theirs in the catalogs, counted as proof of a change.

**Fix.** A transaction that has used a temporary object, and changed no lasting table of a user's, commits under the sequel.

**Cost.** It reads `unclear`, even if it has made a lasting schema change.

**Tests.** `tests/fixed-bugs/postgres-scratch-table-makes-a-decline-read-committed.py`.
