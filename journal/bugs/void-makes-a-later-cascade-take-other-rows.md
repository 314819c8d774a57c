# A void made a later cascade take other payments

**Found by** an independent test of voids.

**Problem.** An account's payments were moved, and the empty account was deleted. The move was voided. The members then applied the deletion, whose cascade took the payments, and none stopped. A voided `DROP FOREIGN KEY` did the same.

**Cause.** The log has no rows of a cascade. The search for dependents relied on a missed one stopping the members, which a cascade does not.

**Fix.** A record maps the tables that it may cascade to. One that deletes a row or changes a primary key is a dependent if it maps, without rows, a table in which the void brings rows back. After a voided drop of a foreign key, whose parent the log does not name, every such record is. The command refuses to leave these out.

**Cost.** It may take, and name, a deletion whose cascade would have met none of those rows. It still misses a cascade within a table that the record also writes, and one from a column outside the primary key.

**Tests.** `tests/fixed-bugs/void-makes-a-later-cascade-take-other-rows.py`, whose two cases failed at 92187778.
