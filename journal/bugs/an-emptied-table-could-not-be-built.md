# An emptied table could not be built

**Problem.** The server keeps an empty table to itself while it alters that, and so no [build](../online-schema-changes.md) begins. But a table is empty for InnoDB only once its deleted rows are purged.
With an old snapshot open on the primary, only the primary built. A script's `FORCE` and `ADD INDEX` each got 1205, "no replica has built this change".

**How known.** A new test with an empty table passed without its fix, and we asked why.

**Fix.** A table in which a query finds no row is not built.

**Test.** `mariadb::schema::builds::a_table_whose_rows_are_all_deleted_needs_no_build`.

**Cost.** One query before each build, while writes wait. A large table that was just emptied has the ordinary time limit.

## The look had no limit

The look for a first row passes every deleted row that InnoDB has yet to purge, and all writes wait meanwhile. Reading the code showed it.
It now gets 0.25 s before a build, after which the table counts as having rows. The rules that allow a change only on an empty table get 1 s, so that a busy machine fails no migration.

So a change just after millions of rows were deleted can get 1205 or 1235, until purge has caught up. No test covers the limit, since that takes millions of rows and a clock.
