# On PostgreSQL a payment that the driver had retried read `aborted`

**Found by** an independent test of what SQL sessions see, with asyncpg and pgJDBC at their defaults.

**How it showed.** After a migration the server refused a cached statement. The driver prepared it again and ran it, in silence. The payment committed, and its ID read `aborted`.

**Cause.** A spent ID was released at the end of its request, so the retry committed under none. MariaDB had [the same mistake](driver-hides-an-abort.md).

**Fix.** The session keeps a spent ID until the client's own `COMMIT`, `ROLLBACK`, `PREPARE TRANSACTION`, `DISCARD`, lookup or query for a new one. A commit before that is its sequel, and makes it `unclear`.
The first trial forgot the lookup, which then closed the very session that asked.

**Cost.** A client that goes on writing after a failure outside `BEGIN`, with no new ID, gets `unclear` in place of `aborted`. A lookup from elsewhere closes its idle session, which is what stops a late retry.

**Tests.** [The script](../../tests/fixed-bugs/postgres-drivers-retry-reads-aborted.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
