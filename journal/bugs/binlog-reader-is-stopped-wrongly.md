# A reader that never had a void record was told to start over

**How it showed.** A reader got a void record as an empty transaction, and reconnected before the next commit. It was known before, and a reviewer of the journal showed it at da5c29de.

**Cause.** Its position alone does not tell whether it was served before the ruling or after.

**Fix.** From the record to where the log ended at the ruling, the server ID in each GTID says how many of the rulings on that stretch the stream knew. A reader that names all of them goes on.

**Test.** The second half of `mariadb::binlog::voids::on_an_idle_cluster_just_the_readers_that_had_a_void_record_are_stopped`.

**Cost.** A binlog server of an earlier build takes such a GTID for one that a forced recovery gave up.

**By file and offset.** A reader that names the slot's end cannot be served: one that applied the record before the ruling sends the same bytes. So for a reader by offset such a transaction now ends 10 short of its slot for each
of those rulings, and a reader that names that offset goes on. The same test has such a replica. The cost is that its `MASTER_POS_WAIT` for the slot's end returns only with the next commit.
By reading, a reader is still stopped if it resumes at the start of a file or inside a transaction just after such a position, or if that position's transaction has filled its slot.

**An attack** with `mariadb-binlog` found the slot's end refused, the short offset served, and an offset that claims a second ruling refused. It confirmed that the start of the next file is refused, and a ruling may bring a new file.
That case is a limit, for the reason below. `mariadb::binlog::voids::the_start_of_the_file_after_a_void_record_is_refused_and_the_place_that_was_told_is_served` tests the safe answer.

**An attempt that failed.** The start of a file was taken to honour every ruling, and that script passed. Then its reader read the first file before the ruling, and so had the void record whole. It was served the next file too, with no error,
and would keep a row that the cluster has not. The change was undone. Both readers send the same bytes: the new file exists only after the ruling, so both learn its name then, and 4 is the start of every file.
No server can serve the one and stop the other, and stopping both is the safe side. A reader that names the offset that it was given, or its GTID, is served.
