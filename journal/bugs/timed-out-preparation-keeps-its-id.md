# On the row store, a write whose preparation timed out kept its ID

**Found by** an independent check of clients' records against the promises.

**Problem.** After 3024 or 1317 the next payment got the same ID, so the failed write read `committed`.

**Cause.** Only a list of errors spent the ID, and every other error left it alone.

**Fix.** As on MariaDB, an error in no list makes the ID doubtful: a client that asks again gets a new one, and a commit under the old one reads `unclear`. Only errors of syntax, and the limits of prepared statements, leave it alone.
A text that is stopped while it is parsed does the same. Spending the ID would be wrong, since a driver may send the text after any failed preparation.

**Cost.** A payment that is sent again after such an error, without a new ID, reads `unclear`.

**Tests.** `tests/fixed-bugs/timed-out-preparation-keeps-its-id.py`.
