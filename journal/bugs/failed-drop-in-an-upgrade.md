# A failed `DROP DATABASE` cost older members its collation

**How it showed.** Two members of three are upgraded from da5c29de. A `DROP DATABASE` drops one table, and fails at a foreign key of the next. After its next start, the third member has the server's default collation for that database.
A reviewer of another fix found it.

**Cause.** The server deletes `db.opt` first. This build [writes that file back](failed-alter-database-stops-writes.md), and da5c29de does not. A replica must run the statement, since it has dropped a table.

**Fix.** Until `synod finish-upgrade`, the primary looks for such a key before it logs the statement, and again when that has its turn. If there is one the client gets 1451, as before, and nothing is dropped.
A primary that still has the earlier build does as it did.

**Test.** `mariadb::rules::replacements::no_key_stops_the_drop_of_a_database_halfway_in_an_upgrade`. With a real member of da5c29de, all three now kept the collation.

**Cost.** Until then, `CREATE OR REPLACE DATABASE` is refused for a key between two of its own tables too if either name has other characters than ASCII letters, digits and `_`, though the server might have dropped the child first. Use `DROP DATABASE`. The looks were not measured.

**Attack.** 17 cases ran on da5c29de and on this build before `synod finish-upgrade`, among them a dump's `DROP DATABASE` and one with keys among its own tables. Two that had worked were refused: a
`CREATE OR REPLACE DATABASE` whose child sorts before its parent, and a drop of a partitioned table that an unchecked key names. Now all 17 end alike. The test has the first.

**Since removed.** [No store serves below level 3 any more](../no-service-below-level-3.md), so no member of da5c29de can run beside this build. The check and its test are gone.
