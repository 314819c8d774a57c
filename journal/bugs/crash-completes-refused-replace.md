# A recovery finished a refused CREATE OR REPLACE

A primary was killed while it refused `CREATE OR REPLACE TABLE ... SELECT`. It came back without the old table, and served. A reviewer of schema changes found it at da5c29de.

**Cause.** We stopped the statement only as it dropped the table. The server had noted the drop in `ddl_recovery.log` by then. The same went for a refused engine.

**Fix.** The statement is refused before it runs. Dynamic SQL in a stored program shows nowhere earlier, so the server's method for `CREATE TABLE` now leads through
`creations.rs`. A refused engine interrupts the statement before it opens a table.

**Test.** `mariadb::rules::replacements::a_refused_replacement_leaves_nothing_for_a_recovery_to_finish`, which demands that the server's log stays as it was.

**Cost.** One more hook: an entry in one of the server's method tables is changed as it starts. A handler can no longer catch the error for such an engine.

**The attack.** `1.0SELECT`, a backslash under `NO_BACKSLASH_ESCAPES`, and the word `temporary` in a setting or a comment each got as far as the server's log. They are now refused in time, and are in the test.
