# A drop of many tables held up a PostgreSQL failover

**Found by** an independent test of the [notes of pages](../postgres-page-notes.md). No release had it.

**How it showed.** The primary was lost just as it had dropped 1,000 tables, on disks whose syncs took 5 ms. Writes stopped for 39 s, against 1.2 s without the notes.

**The cause.** A note must be durably gone before its file goes, so the folder of notes was synced for each file. A table with a key and a text column has four. Promotion waits for replay.

**The fix.** The library learns which relations the end of a transaction drops: in replay from the record of the commit or abort, prepared or not, and on the primary from the server's list.
When the first file goes, it removes the notes of all, and syncs once. That happens under the lock for lengths, and only after the outcome is certain, so a commit that fails loses no notes.

The list only saves syncs. Each file still looks for its own note as it goes, and syncs if it finds one. So the rule holds even if the store counts the files meanwhile and makes their notes again, which costs further syncs.

The mark that `DROP DATABASE` uses would have been less code. But a crash would then void the notes of all other tables in the database.

**What is left.** On the primary, `COMMIT PREPARED`, `ROLLBACK PREPARED` and a rollback to a savepoint still sync for each file. So does the checkpoint that removes the emptied files, if the store has counted them again. None of these is replay.

**Tests.** The script of this name, in which writes now stop for 0.7 s, and `postgres-dropped-tables-share-a-sync`, which counts a replica's syncs for each of the four records: one, where there were 100.
