# On PostgreSQL a declined payment read `committed`

**Found by** an independent check of clients' records, which had 47 such IDs.

**How it showed.** A guarded `UPDATE` waited for another payment, and then matched no row. Both IDs read `committed`.

**Cause.** Every commit with an xid was named, and a lock on a row takes one. Our fault harness knew, and dropped the ID of a declined payment. It now checks it.

**Fix.** `session/work.rs` names a commit only if the server's statistics have counted a changed row in it. They leave out locks and undone savepoints, and include the catalogs. The tags' counts would not do for functions.

The statistics mislead in three cases, which read `unclear`: `track_counts` is off, the table is foreign or an extension's, or `ON CONFLICT` has lost a race, which counts as an insert and a delete.

**Cost.** A transaction that does nothing but insert `ON CONFLICT` and delete as many rows of the same table looks like that race, and reads `unclear` too.

**Tests.** [The script](../../tests/fixed-bugs/postgres-declined-payment-reads-committed.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
