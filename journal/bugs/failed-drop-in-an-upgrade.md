# A failed `DROP DATABASE` cost older members its collation

**How it showed.** Two members of three are upgraded from da5c29de. A `DROP DATABASE` drops one table, and fails at a foreign key of the next. After its next start, the third member has the server's default collation for that database.

**Cause.** The server deletes `db.opt` first. This build [writes that file back](failed-alter-database-stops-writes.md), and da5c29de does not. A replica must run the statement, since it has dropped a table.

**Fix.** Until `synod finish-upgrade`, the primary looks for such a key before it logs the statement, and again when that has its turn. If there is one the client gets 1451, as before, and nothing is dropped.
A primary that still has the earlier build does as it did.

**Test.** `mariadb::replacements::no_key_stops_the_drop_of_a_database_halfway_in_an_upgrade`. With a real member of da5c29de, all three now kept the collation.

**Cost.** Until then, `CREATE OR REPLACE DATABASE` is refused for a key between two of its own tables too, though the server might have dropped them in a lucky order. Use `DROP DATABASE`. The looks were not measured.
