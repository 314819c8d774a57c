# A denied statement ran on every member after a failover

A user who sent `GRANT dba TO me`, or a trigger with another `DEFINER`, got it if the primary changed at the right moment. The server checks some rights only
after it has offered the statement to the log. If the denial never got there, all members ran the statement, and appliers have every privilege.

From format level 3 on, the primary marks each schema change as provisional, and no applier runs such a change without a result that allows it. Old logs, and
clusters whose upgrade is not finished, work as before, and so keep the bug until `synod finish-upgrade`.

- The next primary stands one position short of the log's end, and logs a void result, unless its own rows hold the change. Rows that hold a void change stop, and one store
  that is past the result outvotes them.
- A denial is void even if the primary cannot tell that it has changed nothing. It used to be run by the replicas then.
- The server releases a change's locks before the result is chosen. So other sessions' answers wait for that, and no checkpoint ends with such a change.
- The log says only that the change's ID was chosen. Members list the IDs that lost their primary in `synod-void-changes`, and `synod_txn_status` gives `void` for those.
- After `synod dispute void` of a void result, a member that lags copies the rows that were kept, and a restore or a binlog reader stops there.

The tests are in `mariadb/provisional.rs`. The first, `a_denied_statement_takes_effect_nowhere_even_if_its_primary_is_lost_before_its_result`, sends each kind of statement without
the right, and kills the primary in each one that reaches the log.

It costs a format level, and a rebuild of the former primary if that fails over between the end of a change and its result. Until another store runs, such a member takes no writes.
A switchover and a `SIGTERM` wait for a running change. After a restart a store waits up to eight seconds for the change's own primary. Lists of objects wait up to a second on
the primary while a change runs. A lookup of an ID in the current epoch asks the log node one more question. Speed was not measured.

Two ways to make the log itself say `void` were given up. A second ID with a high bit set would make all lower ones read `forgotten` when it expires. Giving the session's
ID to the result would read `aborted` for a change that its primary keeps after a restart. So `synod txn` still says `committed`, as both do for a change that has failed.
