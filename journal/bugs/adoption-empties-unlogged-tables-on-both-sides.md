# Adoption emptied unlogged tables on both sides

- **Found by** an independent test of moving a database in, and a second report.
- **How it showed.** Of 1,000 rows neither side had any.
- **Cause.** A base backup lacks such rows, and the start as a standby deletes the old server's own. Nothing looked for them.
- **Fix.** Step 1 refuses unlogged tables and sequences, and `synod cut-over` looks again each second until the restart. It looks for `_init` files, which needs no login to each database.
- **Cost.** The operator must first alter them with `SET LOGGED`.
- **Test.** `tests/fixed-bugs/adoption-empties-unlogged-tables-on-both-sides.py` shows it. So does `postgres-adoption-destroys-unlogged-rows.py`. `postgres-cut-over-leaves-one-writer.py` tries more shapes.
