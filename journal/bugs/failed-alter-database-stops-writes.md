# A failed ALTER DATABASE stopped all writes

`ALTER DATABASE d COMMENT 'x'` failed, since `d` did not exist, but left the comment in the primary's cache. Once `d` was made the primary was
outvoted, and an `ALTER` of it stopped both replicas. That cache is now emptied before and after each schema change. A reviewer of the runtime found the bug at da5c29de.

Two siblings showed on the way. A session keeps the collation that its default database had at its `USE`. And the server looks up the collation for a
`CREATE TABLE` before that has its turn, so an `ALTER DATABASE` could get in between. Either gave the primary another table than the replicas. The
session's collation is now looked up again, and a statement that may have used a former one is called off.

Test: `mariadb::schema::caches::a_database_is_what_its_file_says`. Cost: such a statement gets 1213, and must be sent again.

Emptying the cache showed one more. A `DROP DATABASE` deletes `db.opt` first, and may then fail at a foreign key. The database lost its collation and comment, which
the cache had hidden until a member restarted. Each member now writes that file back. The same test shows it, and so did the binlog's test of every kind of statement.

An attack found that a member of an earlier build still loses that file during an upgrade, so [such a drop is refused until that is finished](failed-drop-in-an-upgrade.md).

It also found that a slow reader can fill the emptied cache with what the file held before an `ALTER DATABASE`. That member then differed in the comparison. The comparison now empties the caches
first, and a statement whose database is wrong in the cache gets 1213. Test: `mariadb::schema::caches::a_slow_reader_of_a_databases_file_misleads_nobody`. Cost: each comparison closes the open tables
once. That was not measured. `SHOW CREATE DATABASE` can give the old text until the next comparison or schema change.
