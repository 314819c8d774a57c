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
