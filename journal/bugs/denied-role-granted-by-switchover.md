# A denied statement ran on every member after a failover

A user who sent `GRANT dba TO me`, or a trigger with another `DEFINER`, got it if the primary changed at the right moment. The server checks some rights only
after it has offered the statement to the log. If the denial never got there, all members ran the statement, and appliers have every privilege.
Reviewers of schema changes and of security found it at da5c29de.

From format level 3 on, the primary marks each schema change as provisional, and no applier runs such a change without a result that allows it. Clusters
below that level kept the bug for a while: see below.

- The next primary stands one position short of the log's end, and logs a void result, unless its own rows hold the change. Rows that hold a void change stop, and one store
  that is past the result outvotes them.
- A denial is void even if the primary cannot tell that it has changed nothing. It used to be run by the replicas then.
- The server releases a change's locks before the result is chosen. So other sessions' answers wait for that, and no checkpoint ends with such a change.
- The log says only that the change's ID was chosen. Members list the IDs that lost their primary in `synod-void-changes`, and `synod_txn_status` gives `void` for those.
- After `synod dispute void` of a void result, a member that lags copies the rows that were kept, and a restore or a binlog reader stops there.

The tests are in `mariadb/schema/provisional.rs`. The first, `a_denied_statement_takes_effect_nowhere_even_if_its_primary_is_lost_before_its_result`, sends each kind of statement without
the right, and kills the primary in each one that reaches the log.

It costs a format level, and a rebuild of the former primary if that fails over between the end of a change and its result. Until another store runs, such a member takes no writes.
A switchover and a `SIGTERM` wait for a running change. After a restart a store waits up to eight seconds for the change's own primary. Lists of objects wait up to a second on
the primary while a change runs. A lookup of an ID in the current epoch asks the log node one more question. Speed was not measured.

An attack found that the sender itself could read its void change with a weak read, after its 1180. Its later answers now wait like all others. By reading, so could any client of a
former primary that had just restarted, and a change could be marked provisional below level 3 while the log node's view was late. Both are mended, and have no test, since neither moment can be held.
Six power cuts in a stream of changes, a frozen primary, `member force` during a change, and switchovers and preferences lost nothing that was acknowledged. With all members killed in a change and
the primary left dead, writes resumed 8.8 s after the others' start. Stopping the primary's *log node* does not wait for a long change, which is then void and costs a rebuild.

Two ways to make the log itself say `void` were given up. A second ID with a high bit set would make all lower ones read `forgotten` when it expires. Giving the session's
ID to the result would read `aborted` for a change that its primary keeps after a restart. So `synod txn` reads the end of the ID's epoch from the log, or, if that is trimmed, the
lists that stores give with their status. A change that has failed still reads `committed`.

The fix made `mariadb::schema::a_crash_of_every_server_during_a_migration_costs_no_rows` fail once. A replica outlived the primary by 64 ms, and voided a change that the primary had finished.
A replica now waits 0.4 s before it voids another's change, which a failover inside a schema change pays: two took 1.2 and 1.3 s, which is over the lease. [The time in which the lease ran out now counts](void-change-delays-a-failover.md). Servers that die further apart can still cost the primary its rows.
No test holds that moment, so only that one shows it, and seldom.

## Before the upgrade is finished

0f3f3aec still had the bug below level 3, for these reasons.
Below level 3 any member may run da5c29de. As the primary, that logs the statement before the server denies it, and as a replica it runs one that has no result. No newer member can keep it from either,
and one that left the statement out would differ from it. A newer primary could only keep its own sessions' statements out of the log. For that it would have to copy the server's late checks of rights,
or refuse every grant of a role and every `DEFINER` until the upgrade is finished, and dumps have those.

[No store serves below level 3 any more](../no-service-below-level-3.md), and an old change that ends the log is treated as provisional. Each recorded MariaDB cluster in `promises::older_folders` ends with a denied
`GRANT` that has no result. With 0f3f3aec in place of this build, the tests of levels 1 and 2 fail. An old denied statement that the old members have run already stays in effect, since it is part of the rows.

## The rebuild of the former primary

The common kinds of change are now [taken over by the next primary](../taking-over-schema-changes.md). The rest of this section is from before that.

It is ended for a change that has succeeded and changed nothing: `OPTIMIZE` and its like, which can run for long, and a `CREATE` or `DROP` that has found nothing to do. The primary tells that from the kind
of statement, the definitions and the server's own tables, and puts the ID in its marker. If the change is then void, it lists that ID as void and goes on. Nobody can have read anything of it.
The test is `mariadb::schema::provisional::a_primary_keeps_its_rows_if_its_void_change_has_changed_nothing`, in which a `TRUNCATE` must still cost the rows. It costs a line in the marker, which earlier builds ignore,
and a second sum of the server's own tables after such a statement about stored programs or databases. That was not measured.

It cannot be ended for a change that destroys something, such as a `DROP` or a `TRUNCATE`. Take the first step of it that the server cannot undo, and two runs in which the primary is cut off just before that step,
for longer than a failover may take. In one it finishes. In the other the statement crashes the server after that step, as it would any member's. The others have heard the same in both, so they do the same.
They may not wait. They may not run it, or one statement ends every member in the second run. So they go on without it, and in the first run the primary lacks rows that they have, and must be sent them.
An earlier message that the rights are checked would not help, since both runs have it. Nor does it matter whether the store lives on, if it is its link that has failed.

Two narrower cases could be mended, and were not tried. A store whose log node alone has died could hand its result to the next primary, which takes a new message between stores.
And a change that only adds, such as `CREATE TABLE`, could be undone, if the answers of all sessions that have seen it were dropped first.

An attack found that a member which was restarted on a change without a result called it `committed` on the owner's socket, where no answer is held back, while the others said `void`. Its rows do not store
the number in the ID. It now reads that from the log. The test is `mariadb::schema::provisional::a_restarted_member_does_not_call_a_change_committed_that_has_no_result`.

It also looked at what about sixty statements leave in the marker. A `CREATE TABLE` passed for one that had changed nothing if the owner had just turned `innodb_file_per_table` off, since no digest shows a table without a file.
Now such definitions count too, which costs one more look at the files after a statement that has changed no other. The test is `a_new_table_without_a_file_of_its_own_counts_as_a_change`.
The statistics of a void `ANALYZE` stay on its member, as those of `ANALYZE LOCAL` do. Members do not compare them.
