# A database's name ended every member

After a user's `CREATE DATABASE ib_logfile1`, each member set its rows aside at its next start, and the cluster stayed down. A database is a folder among the server's files, and
InnoDB took that one for a part of its redo log. Reviewers of the runtime and of schema changes found it at da5c29de.

Such names now get 1235 before anything is logged. The name is the one that the server has parsed, so its spelling makes no difference. `synod check` and adoption name such a database.
No other statement that was tried makes a folder: a rename into a missing database fails, and the server itself refuses `#mysql50#` names.

The tests are in `mariadb::rules::database_names`. One also tries the name of each file that a running member has, so a new file with a plain name fails it.

It costs the names in `audit/src/names.rs`. A database that an earlier build has let in must be dropped before its members restart. Files that an operator's options name are not known to the list.

An attack traced the paths that a start and a backup look at. The list lacked `maria_log_control`, which also made a member set its rows aside, and now has it.
