# A statement ended in an ordinary error, and had destroyed data

**Found by** an independent review of the manual's caveats.

**Problem.** `DROP TABLE t, missing` gave 1051 and dropped `t`. An `ALTER TABLE` whose renaming failed kept its other changes. A refused `CREATE OR REPLACE TEMPORARY TABLE` had dropped the old table.

**Cause.** Only a schema change that succeeded counted as its request's commit. And a temporary table's engine was refused only as the table was made.

**Fix.** A failed change that is not void ends in 1180, whose text has the server's own error. `synod follow` still gets that error itself. A replacement of a temporary table that names another engine is refused before it runs. One that fails for another reason still loses the old table, as on a stock server.

**Cost.** A program that passes over 1051 or 1396 for a list of names must say `IF EXISTS`, or take 1180 too.

**Tests.** `tests/fixed-bugs/failed-statement-takes-effect.py`.
