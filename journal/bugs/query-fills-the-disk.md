# A query fills the disk

**Problem.** A join that had lost its condition sorted until the primary's disk was full, reserve and all. Payments got 1040, and the lease moved.

**The kind** is any file that a client's statement grows beside the tables: a sort, an internal or explicit temporary table, the cache of a large transaction's changes, and `INTO OUTFILE`.

**Options.**

- `tmp_disk_table_size` limits only each internal table, and knows nothing of the disk. 10.11 has no limit for a sort.
- A file system of its own for `tmpdir` needs root.
- Failing the write with `ENOSPC`. The server sleeps on that error in places, and one session may be writing another's page.
- **Interrupting the statement.** The library already stands in for `write`, `pwrite64` and `fallocate64`. After each MiB that a client's statement writes, from the 16th on, it looks at that file's disk.
  If less than twice the reserve would be left, and the file is of those kinds, the statement gets 1041.

**Cost.** Each such call now asks for the thread's statement. On a disk that is that full already, no statement can sort more than 16 MiB on disk, but each session can take that much, even from the reserve.
An explicit temporary table is stopped one extension late, and InnoDB keeps its room until a restart. A schema change is not covered, since it has its own rules for a full disk.

**What failed.** At first only one MiB was spared. A row of that size passes through the transaction's cache, and so got 1041 on a disk that still had room for writes.
`log_that_is_kept_for_a_dead_replica_yields_to_writes::mariadb` showed that in some runs.

**Test.** `scratch_files::only_the_query_fails_whose_files_would_fill_the_disk`. Without the limit its sort ran until the disk was full, and the store refused writes.

**Second reading.** An `OUTFILE`, a loop of small inserts into a temporary table, and a large `UPDATE` all got 1041. The stopped `OUTFILE` leaves its part behind. A replica with less than twice the reserve applied a 40,000-row `UPDATE` and five `ALTER`s.
An `ALTER` on the primary still reached the reserve and moved the lease. The check makes no system call below a MiB. In 15,000 samples of a primary under payments, on a crowded machine, it and the two functions that it calls had under 0.2%.

**A copy of a table** is now stopped in the same way, during the pass in which an interruption undoes the whole change. A check of the table's size beforehand would miss a copy that is larger than its original.
The test is `scratch_files::a_copy_of_a_table_...`. Without the fix the copy ran until the disk was full, and got 1030. A replica's copy is not stopped.

**A try to break that,** by somebody else, on three real members with 200 MiB free on the primary and tables of about 80 MB. Twelve changes ran beside inserts. `FORCE`, `OPTIMIZE`, new ordinary and `FULLTEXT` indexes and a handler that tried twice were all stopped.
But `REBUILD PARTITION` and `ADD PARTITION` reached the reserve, so that an insert got 1040 and the lease moved. They move rows in the other kind of pass, which an interruption undoes just as well. Both kinds now count, and the test has three such changes.
