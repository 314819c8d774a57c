# A database's name stopped all backups and rebuilds

After `CREATE DATABASE xtrabackup_galera_info` or `xtrabackup_checkpoints`, no member could make a checkpoint, since `mariadb-backup` could not write its own file of that name.

The fix, its tests and its cost are those of [the names of the server's files](database-name-ends-every-member.md). The list also has `donor_galera_info`, which is among that program's strings.
