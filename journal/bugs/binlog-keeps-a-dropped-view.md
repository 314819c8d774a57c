# A binlog replica kept a dropped view

**How it showed.** A `DROP DATABASE` that a foreign key stopped had dropped the views. A later table of such a name crashed a stock replica. A reviewer of operations found it at da5c29de.

**Cause.** A result listed only the tables that a failed change had dropped.

**Fix.** The result's message lists the views whose files have gone. A GTID holds one statement, so the change is sent as the drop of the tables, and its result as the drop of the views.

**Test.** `mariadb::binlog::statements`, with `DROP DATABASE` and `CREATE OR REPLACE DATABASE`.

**Cost.** None. An earlier build passes over the message.
