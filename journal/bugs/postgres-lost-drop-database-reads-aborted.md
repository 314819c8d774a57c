# A `DROP DATABASE` that lost its primary read `aborted`, and the database was gone

**Found by** an independent test of rights and administration.

**Cause.** PostgreSQL marks the database invalid in place, long before the commit that carried the ID.

**Fix.** If the session holds an ID, the library first logs its sequel. So whenever the mark is in the log, the ID reads `unclear`. `COMMIT PREPARED` and `ROLLBACK PREPARED` do the same.

**Not chosen.** A trial refused these statements while an ID was held. That breaks programs which take an ID for everything.
Naming the last commit too would turn an `unclear` that somebody has heard into `committed`, and outcomes are final.

**Cost.** The ID reads `unclear` whether the statement succeeds or fails. The outside check demanded `committed`, and failed. It now demands `unclear` of a drop that took effect.

**Tests.** [The script](../../tests/fixed-bugs/postgres-lost-drop-database-reads-aborted.py), and [many shapes of attempts](../../tests/fixed-bugs/postgres-id-tells-the-truth-in-every-shape.py).
