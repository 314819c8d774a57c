# A void takes the payments of a table with a like name

**Found by** an independent test of the fixes to `dispute void`.

**How it shows.** The void of `ALTER TABLE Payment` takes the later transactions on `payment`. It names them before it asks.

**Cause.** Under `lower_case_table_names` they are one table, and the command does not know that setting.

**Tried.** A capital in a logged row's table proves that case counts, which settles the other order of names.

**Fix.** The command finds the dependents under both settings. If they differ, and no logged row has a capital, it changes nothing until `--lower-case-table-names` says which holds.

**Cost.** It reads the log after the record twice.

**Still open.** These were read from the command's output alone. It takes too much after a void `CREATE` whose table or database is then dropped and made anew, and a void `DROP TABLE IF EXISTS` that names a missing table. It misses rows across an `EXCHANGE PARTITION`, views, `CREATE TABLE IF NOT EXISTS`, and dependents by a unique or foreign key.

**Test.** The script of this name in `tests/fixed-bugs`.
