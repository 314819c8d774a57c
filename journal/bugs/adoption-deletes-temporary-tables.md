# An adoption deleted other servers' temporary tables

**How it showed.** `mariadb::server::copies::an_ordinary_servers_backup_is_adopted_once_its_tables_are_fit` once lost its connection to the server that checks the backup, in a query of `information_schema`, while other adoptions ran.
One of the project's tests found it.

**Cause.** That server used the machine's folder for temporary files, in which a server that starts deletes every temporary table. That this ended the connection is likely, and was not shown.

**Fix.** It keeps them in its own copy.

**Test.** `mariadb::server::copies::an_adoption_leaves_the_temporary_tables_of_other_servers_alone`.

**Cost.** None is known.
