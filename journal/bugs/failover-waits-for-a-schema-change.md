# A failover waited for a long schema change

On MariaDB, a crash of the primary just after an `ALTER TABLE` of 14 s stopped writes for as long again, since replicas run a change only once it has its result.
The session had lifted no limit. The table had few rows and a costly expression, and small tables had no limit at all. Who found it was not recorded.

They now get 4 s of the thread's own processor time, after which the change is undone with 1969, as a large table's is after a second. A slow disk or a busy machine adds nothing to that,
so they still fail no small migration. The test is `mariadb::apply::failovers::a_costly_change_of_a_small_table_is_undone_unless_the_session_allows_it`.
One run each: a change of 14 s was undone after 4.4 s, and a crash then stopped writes for 0.5 s. A crash just after one of 2.9 s stopped them for 3.6 s.

**Cost.** Such a change needs `SET max_statement_time`. Replicas that have far less of a processor than the primary can still take over 10 s.

The attack had the limit stop `REORGANIZE`, `REBUILD` and `OPTIMIZE PARTITION`, after which all members served and agreed. Rebuilding 170,000 rows, and adding a `FULLTEXT` index to them or a `SPATIAL` one to 150,000, stayed within it.

## A lifted limit

This is fixed for an `ALTER TABLE` that can be [built beside the log](../online-schema-changes.md). The test is `mariadb::schema::builds::no_failover_waits_for_a_build_and_no_crash_in_one_costs_the_rows`.
Any other is now undone after 8 s, whatever its session allows. The test is `mariadb::schema::builds::no_session_can_let_a_change_that_is_not_built_outlast_a_failover`.
To refuse it before it starts would save that wait, but nothing tells a quick change of a large partitioned table from a slow one. A long one now needs `pt-online-schema-change`, which changed such a table of 250,000 rows in one trial. `OPTIMIZE` becomes `ALTER TABLE ... FORCE`.
A cluster with one store has no failover, and one below level 4 has no builds, so both keep the session's limit.

The earlier reasoning below missed that replicas can start once the primary has checked the rights, and stop short of the swap.

No fix seemed to exist while these hold: no applier runs a change that has no result,
and a change whose result is chosen stays. Let the primary be lost for good just as the result is chosen. No other member has begun the change, and the client may have its OK.
Whether the next write to that table succeeds can depend on all of the work, as with a new unique key. So some replica must do it first, however long the session has allowed.

- *The void rule* ends with the result. To answer the client only once a replica has finished, and let a failover void the change until then, gives up the second rule. Every long change would then
  stop writes for twice its time, which now takes a crash.
- *Replicas that start with the primary* give up the first rule, which is what keeps a denied statement from running.
- *Writes to other tables* could go first only if members committed out of the log's order. InnoDB stores one position, so a crash would leave rows that none describes.
- *The old primary's return* does serve, as it is: it holds the change, so it is the first that is ready. Restarted at once after a change of 27 s, it took writes after 7.0 s, in one run.

The same wait follows a change that cannot be undone halfway, such as a `DROP DATABASE` of very many tables, which [is now refused](failover-waits-for-a-large-drop.md). `pt-online-schema-change` avoids it for large tables.
