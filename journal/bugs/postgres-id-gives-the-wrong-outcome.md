# On PostgreSQL an ID spoke for a part of the work

**Found by** a review of the manual's caveats and of the code.

**How it showed.** A prepared payment that was rolled back read `committed`, and so did a `CREATE INDEX CONCURRENTLY` that failed. A delivered `NOTIFY` read `aborted`.

**Cause.** The ID went to the first commit or prepare with an xid. A notification gets its xid only after the library's callback.

**Fix.** A prepare, and a commit inside any statement but `CALL` or `DO`, are named as the sequel. So is a transaction whose only effect is a notification, a `setval` or a logical message, which is given an xid for that.
Watching for `NOTIFY` alone would have missed `pg_notify()`.

**Cost.** These read `unclear` when they succeed too.

**Tests.** [The script](../../tests/fixed-bugs/postgres-id-gives-the-wrong-outcome.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
