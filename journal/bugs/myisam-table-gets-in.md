# A failed rehearsal let a MyISAM table in

A `CREATE TABLE` with a MyISAM partition and no key succeeded, in a database with a narrower character set than `mysql`. A reviewer of schema changes found it at da5c29de.

**Cause.** Its rehearsal failed there for the length of a column. We took that for a pass, expecting the real statement to fail too.

**Fix.** A rehearsal's error is the statement's, and the rehearsal has [the right collation](failed-replace-drops-table.md).

**Test.** `mariadb::rules::replacements::a_table_is_rehearsed_in_its_own_databases_character_set`.

**Cost.** A wrong definition fails even under `IF NOT EXISTS` of a table that exists. A message may name `mysql` as the table's database.

**The attack.** A column that is named with its table, as in `CHECK (t.id > 0)`, failed every rehearsal, and so the statement. That is [mended](failed-replace-drops-table.md).
