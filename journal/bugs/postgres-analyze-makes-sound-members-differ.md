# `ANALYZE` made sound members differ

**Found by** an independent test of PostgreSQL's comparison. While jobs filled, analyzed and emptied small tables, `synod verify` named `pg_class`. No member gave its rows up.

**Cause.** The comparison takes a page whose sum is the same twice for unchanged in between, since a new version of a row has a new writer. But the server changes some fields of `pg_class` in place, and can change them back.

**Fix.** The sums leave out the planner's counts and `relhasindex`. The other flags are set by ordinary updates, and the frozen xids only advance, so they stay in.

**Cost.** The comparison does not notice a difference in those fields.

**Tests.** `tests/fixed-bugs/postgres-page-sum-never-comes-back.py` needs no luck. `postgres-analyze-makes-sound-members-differ.py` is the race, and takes minutes.
