# An emptied table could not be built

**Problem.** The server keeps an empty table to itself while it alters that, and so no [build](../online-schema-changes.md) begins. But a table is empty for InnoDB only once its deleted rows are purged.
With an old snapshot open on the primary, only the primary built. A script's `FORCE` and `ADD INDEX` each got 1205, "no replica has built this change".

**How known.** A new test with an empty table passed without its fix, and we asked why.

**Fix.** A table in which a query finds no row is not built.

**Test.** `mariadb::schema::builds::a_table_whose_rows_are_all_deleted_needs_no_build`.

**Cost.** One query before each build, while writes wait. A large table that was just emptied has the ordinary time limit.
