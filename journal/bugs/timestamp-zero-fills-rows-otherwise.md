# A time of zero gave each member other rows

Under `SET STATEMENT timestamp = 0`, or after `SET timestamp = 0.5`, a new column with `DEFAULT NOW(6)` got three different values. The next update stopped all writes.
A replica takes a time of 0 seconds for its own clock. A reviewer of schema changes found it at da5c29de.

`timestamp` is not among [the variables that `SET STATEMENT` may set](set-statement-crashes-replicas.md), and a schema change whose time is below one second gets 1235.

Test: `mariadb::accounts::rights::no_replica_dates_a_schema_change_by_its_own_clock`. Cost: that refusal.
