# A `CREATE OR REPLACE TABLE` that fails on a full disk loses the table (partly open)

**How it showed.** The statement passes its trial. The disk is full by the time that InnoDB makes the new file, so the statement gets 1005, and the old table is gone.
In a cluster of three the replicas then ran it with success, which dropped their old tables too, and **all writes stopped** for a dispute. Who found it was not recorded.

**Cause.** The server drops the old table before it makes the new one. The trial finds every fault of the definition, but cannot keep room on the disk.

**Fix.** A primary whose replacement fails after its drop, for want of room, memory or a file, logs no result and gives up its rows. The change is then void, the replicas keep the old table, and that member is rebuilt from them.

**Test.** `mariadb::replacements::a_replacement_whose_file_cannot_be_made_leaves_the_old_table`.

**Cost.** A failover and a rebuild. The client loses its connection instead of getting 1005.

**Attack.** At first any error counted. Three tries of one statement that got past its trial then cost three primaries their rows in turn; the table survived. Now such a fault is logged, and each member
drops the table, as a stock server does. Test: the second half of `mariadb::private_state::a_failure_that_has_dropped_a_table_and_lost_its_primary_is_void`.

Of about 100 statements, three got past the trial and lost the table: a `LIKE` of a partitioned table under a name too long for its files, foreign keys whose names InnoDB takes for the same
(it compares their bytes as `latin1`), and partitions by time under `SET timestamp`. The trial now finds these. Test: `mariadb::replacements::a_trial_has_the_real_names_and_the_sessions_clock`.

**Without a running replica, or during an upgrade,** a replacement that meets a full disk after its drop now waits for room, says so, and then succeeds. InnoDB is asked again, and the definition's files get their room
as they are opened (`room.rs`). Test: `mariadb::replacements::a_replacement_that_no_replica_can_undo_waits_for_room`. It costs all writes for as long as the disk is full, unless a replica comes that can take over.
No `KILL` ends that wait. A store that is killed in it has half a schema change, so the last copy must then be put back by hand. Each replacement takes up to 4 MiB for a moment.

A tester of this fix found, on a small file system, that a new table with a `FULLTEXT` index still cost the old one: InnoDB gives a general error if that index's files find no room.
So `room.rs` now notes itself that the disk has refused a file, for which it takes the place of `fallocate64`. The same test has that case.

**Other faults of the machine** now get the same wait, if they keep a file from being made or grown: `EIO`, `ENOMEM`, `EMFILE` and `ENFILE`. The warning names the fault. The script had shown the loss with `EIO`.
Test: `mariadb::replacements::a_replacement_that_no_replica_can_undo_outlasts_a_fault_of_the_machine`. The cost is the same, and a disk that never recovers holds up all writes until its store is killed.

**What is left.** That wait does not reach a failed write or sync of the definition, which the server cannot be asked to repeat, nor the server's own allocations. With the wait in place, a failed sync gave error 27 and lost the table. Without a running replica that has rows, as in a cluster of one, the table is still lost then. The member's rows may be the last copy there, and giving them up could cost every table.
Replicas that start later succeed with the statement, and all writes stop for a dispute. That was seen in a cluster of three, just after its start.
So it is until `synod finish-upgrade`, since replicas then run a change that has no result. Making the table under a spare name and swapping the two was not tried: a renaming takes along the foreign keys of
the table's children, which a replacement does not. [The script](../../tests/known-bugs/failed-replacement-loses-the-table.py) shows it on a cluster of one, and is expected to fail.
