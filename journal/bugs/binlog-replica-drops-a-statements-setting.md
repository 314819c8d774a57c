# A binlog replica ignored `SET STATEMENT`

**Found by.** An independent test of clients and connectors, at 97bbc832.

**Problem.** With `default_week_format = 3`, a new column had week 52 in the cluster and week 1 on a replica.

**Cause.** Members honour a statement's settings, and a stock replica only those that its event carries.

**Fix.** A schema change is refused if such a setting differs from the server's. `alter_algorithm`, `innodb_strict_mode` and `system_versioning_alter_history` stay allowed, since they leave the same table. [Earlier attempts](binlog-statements-that-stop-a-replica.md) to send a setting had failed.

**Cost.** The stopword, compression, encryption key, week, division and regular expression settings must be the server's own, or be spelled in the statement.

**Tests.** `tests/fixed-bugs/binlog-replica-drops-a-statements-setting.py`.
