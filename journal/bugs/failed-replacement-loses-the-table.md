# A `CREATE OR REPLACE TABLE` that fails on a full disk loses the table (open)

**How it shows.** The statement passes its trial. The disk is full by the time that InnoDB makes the new file, so the statement gets 1005, and the old table is gone. It was shown on a cluster of one.

**Cause.** The server drops the old table before it makes the new one. The trial finds every fault of the definition, but cannot keep room on the disk.

**No fix was tried.** One would have to run other statements than the client's on every member: make the table under a spare name, swap the two, and drop the old one. A renaming takes along the foreign keys of the table's children,
which a replacement does not. The rows that are lost are those that the client asked to drop.

**Test.** [The script](../../tests/known-bugs/failed-replacement-loses-the-table.py), which is expected to fail.
