# On PostgreSQL other statements spent an ID than the manual listed

**Found by** an independent test of what SQL sessions see.

**How it showed.** After `EXPLAIN INSERT`, or a function with a read-only `CALL`, a committed payment read `aborted`. So did a `COMMIT PREPARED`. An empty `COPY` or locking read left its ID to the next write.

**Cause.** The hooks did not tell nested and explained statements from the client's own, and knew a locking read only by its xid.

**Fix.** `ffi/effects.rs` goes by the plan, and by the server's own classes of statements. `COMMIT PREPARED` makes the ID `unclear`, [as `DROP DATABASE` does](postgres-lost-drop-database-reads-aborted.md).
Spending too much is [no longer dangerous](postgres-drivers-retry-reads-aborted.md).

**Cost.** A schema change that does nothing now spends the ID too.

**Tests.** [The script](../../tests/fixed-bugs/postgres-read-spends-an-id.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
