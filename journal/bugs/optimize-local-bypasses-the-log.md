# OPTIMIZE LOCAL rebuilt a table on the primary alone

The server does not offer it to the log. Its new file got into the digest of another session's change, and the rebuilt table allowed an instant change that replicas refused. Both stopped all writes.
A reviewer of schema changes found it at da5c29de.

The rule that no table is altered outside a logged change now covers `OPTIMIZE` and `REPAIR` too. It stops them before they write a file. Temporary tables and `ANALYZE LOCAL` work as before.

The test is `mariadb::rules::unrepeatable::no_table_is_rebuilt_on_the_primary_alone`. It costs `mariadb-check --optimize --skip-write-binlog`.
