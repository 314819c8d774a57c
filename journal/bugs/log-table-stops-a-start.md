# A store with its general log in a table no longer started

**How it showed.** A tester of the operator's tools found it, on MariaDB. With `general_log = 1` and `log_output = TABLE` a store ran on da5c29de, and after the upgrade said that it could not start in this server.

**Cause.** A check at the start looks at a statement's status as that uses a table. It also looked when the server opened the log's table, after the statement's end.

**Fix.** It looks only at the first table.

**Test.** `mariadb::server::settings::a_member_serves_with_its_logs_in_tables`.

**Cost.** None.
