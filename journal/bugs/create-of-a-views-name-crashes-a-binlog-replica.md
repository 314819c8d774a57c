# `CREATE TABLE IF NOT EXISTS` of a view's name crashed a binlog replica

A tester of the operator's tools found it. A table had made way for a view of its name, and an application ran its usual statement at its start. Each stock replica crashed, and again at each start.

**Cause.** The statement succeeds and does nothing, and was sent as any other. The server crashes on it only as a replica. A stock source does not send it.

**Fix.** Such a statement, or one for a sequence, is sent as an empty transaction if its result shows that it has changed no definition.

**Test.** `mariadb::binlog::statements`, under "A name that is a view's", fails without the fix.

**Cost.** A replica that lacks a table which the cluster has no longer gets it from such a statement.
