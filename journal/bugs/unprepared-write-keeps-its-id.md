# A write that could not be prepared kept its ID

**Found by** an independent check of clients' records against the promises.

**How it showed.** On MariaDB and the row store, a write's preparation failed with 1111. The next payment got the same ID, so the failed write read `committed`. So did an `EXECUTE IMMEDIATE` of a write to a missing table.

**Cause.** Only listed errors of a preparation spend the ID, since drivers send the text after some others. The lists were too short.

**Fix.** Both lists now have 1111, 1193, 1367 and 1582. On MariaDB an error in no list makes the ID [doubtful](read-spends-an-id.md), so a later commit under it reads `unclear`.
The row store [does the same](timed-out-preparation-keeps-its-id.md) since.

**Tests.** The script of this name and `no-id-misleads` in `tests/fixed-bugs`, and the row store's tests of IDs.
