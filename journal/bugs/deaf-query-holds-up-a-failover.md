# A query that no KILL ends held up a failover, and cost the successor its rows

On MariaDB, some functions run for minutes without looking for a `KILL`, and any user can send one to a replica. If the log then has a schema change of that query's table, only a restart of the server frees the applier.
Reading the code showed two faults in that, for the case that every replica is held up as the primary fails.

- The restart came 4 to 5 s after the wait began, whether or not the cluster was waiting for a primary.
- It came after the change's marker had been written. For a change that a crash can split, such as `DROP DATABASE`, the next start had to set the rows aside. That could be the last running copy.

While no member is primary, the first session in an applier's way now has all sessions closed, and the wait ends after 2 s in all.
The restart no longer comes in the middle of a change. The applier's wait is failed with 1205, as a primary's would be, and the same look at the files as on a primary says whether the change has left any trace.
If it has not, the marker is removed, and the next start runs the change anew. If it has ended as on the primary all the same, as an `OPTIMIZE TABLE` may, nothing is restarted.

| Option | |
|---|---|
| Take the change's table locks before writing the marker | Not built. It needs the exact locks of every kind of statement, which only the server knows. |
| Restart the moment that the lease is vacant | A query that ends within 2 s would cost a crash recovery, which can take far longer. |

The test is `mariadb::maintenance::holdups::a_failover_behind_a_query_that_no_kill_ends_keeps_the_successors_rows`. Without the fix it ended in "member 1 lost its rows".
With such a query on both replicas of three, and hardly any data, writes stopped for 4.1 s in each of three failovers on crowded cores.

**A wrong guess.** We expected 400 sessions with one row lock each to be closed one after another. A test of that passed without the fix: InnoDB gives all readers one number, so they were closed together already. The test was dropped.

**Cost.** A failover that meets a session's lock closes that replica's other sessions too, even if another member wins the lease. A replica that is cut off does the same.

**Still open.** The failover still waits for the restart, and so for InnoDB's recovery, which grows with the redo log. A change that has altered a definition before its wait is failed still costs the rows.

## A second reading

**A replica could keep half a change.** An applier that had the primary's result did not sum the system tables, so it took any failure that had changed no file for one without effect.
`DROP PROCEDURE IF EXISTS` drops the procedure, and then waits for `mysql.procs_priv`. With that table locked by a session that did not end, the replica restarted, found no procedure to drop, and kept the grant.
An applier now sums those tables for every change that is not about tables alone, as the primary does. After a failed wait it goes on, or runs the change anew, only if they are known to be unchanged. Otherwise it is rebuilt.
That includes the case that a lock kept it from summing them, which takes rights on `mysql` that no configured user has. A restart is also due only if a wait was really found.
The test is `a_restart_for_a_query_that_no_kill_ends_keeps_no_half_of_a_change_to_the_system_tables`.

## A query on a system table

A plain read of `mysql.proc` holds Aria's own lock, whose holder the server does not name, and whose wait we cannot fail. The replica closed all sessions, and stalled until the query ended. On the primary, a write still failed 15 s later.
A restart there would cost the rows, and let the default user have every replica rebuilt, so it was not added.

A change that may write those tables now waits for their clients before its marker is written, and keeps new ones out until it ends. After 1 s it closes them. After 4 s, or 2 s in a failover, a primary gives 1205 and a replica restarts with its rows.
An exclusive metadata lock would have reused more code, but it would abort every session that was just loading a routine.

**Cost.** Whatever reads those tables waits for such a change. The change waits for a query on any of them, not only on those that it writes.
The test is `holdups::such_a_query_on_a_system_table_...`. Without the fix its `DROP PROCEDURE` had not returned after 90 s. With it, two failovers behind such a query took 3.5 and 3.1 s on crowded cores.

**A try to break it,** by somebody else, on three real members. For 10 s, routines and databases were made and dropped beside new sessions that loaded routines, in transactions too, and beside joins of `mysql.proc`, on the primary and both replicas.
None of 1,053 requests failed, and none took over 0.31 s. A query of 2.5 s that had only loaded a routine held nothing up.
A deaf query reached `mysql.proc` through a function and through `HANDLER`: its replica restarted with its rows, and had the change after 5.5 and 6.4 s. One on `information_schema.routines` or in `SHOW PROCEDURE STATUS` held nothing up.
One session was closed without need: its transaction had read `mysql.proc` earlier, and a query of 2.5 s then loaded a routine. That looks the same as a query on the table, and was left so.
