# A reader that never had a void record was told to start over

**How it showed.** A reader got a void record as an empty transaction, and reconnected before the next commit.

**Cause.** Its position alone does not tell whether it was served before the ruling or after.

**Fix.** From the record to where the log ended at the ruling, the server ID in each GTID says how many of the rulings on that stretch the stream knew. A reader that names all of them goes on.
A reader by file and offset is still stopped, with its reason. Its offset has no digit to spare, and only a replica accepts a mark in a file's name, which was not tried.

**Test.** The second half of `mariadb::binlog::voids::on_an_idle_cluster_just_the_readers_that_had_a_void_record_are_stopped`.

**Cost.** A binlog server of an earlier build takes such a GTID for one that a forced recovery gave up.

**By file and offset.** The request in `tests/known-bugs/reader-by-offset-is-stopped-wrongly.py` cannot be served. A reader that applied the record before the ruling has the same file and offset, and sends the same bytes.
Serving both would leave that one with the void record in silence. A fix must hand out other offsets after a ruling, such as a few tens beyond the slot's end. That changes what replicas count and wait for, and was not tried.
