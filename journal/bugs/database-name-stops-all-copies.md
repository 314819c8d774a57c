# A database's name stopped all backups and rebuilds

After `CREATE DATABASE xtrabackup_galera_info` or `xtrabackup_checkpoints`, no member could make a checkpoint, since `mariadb-backup` could not write its own file of that name.
Reviewers of the runtime and of schema changes found it at da5c29de.

The fix, its tests and its cost are those of [the names of the server's files](database-name-ends-every-member.md). The list also has `donor_galera_info`, which is among that program's strings.

An attack found two more ways to stop every copy. One was the name `innodb_corrupted_pages`. The other was a database and a table whose names are mostly special characters, each of which takes
five bytes in a path: `mariadb-backup` writes no path of over 511. A database's name may now take 112 bytes, counted so. That allows any table while the copy's folder has a path of up to 142.
The test is `the_longest_names_that_are_let_in_can_be_backed_up`.
