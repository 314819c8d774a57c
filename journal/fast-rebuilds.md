# Rebuilding at the disk's pace, from a donor without room

## Checking files as they arrive

A row store of 5 GB was copied at 447 MB/s for 11 s, and then read through on one thread for 19 s. At 2 TB that second pass would also have come from the disk.

Now each file is checked by itself while the next ones arrive, up to four at once, and gets its real name only then. So a resumed transfer checks nothing twice.
Writing and syncing have left the task that receives. The two changes were not measured apart.

RocksDB's C interface cannot check one file, so that takes a few lines of C++. Checksums alone would have lost two things that reading every row found:
a block that does not decompress, and a sound file that belongs to another store. So every block's rows are stepped through too, and at the end each file is opened through the database, which compares its unique ID.
We had assumed that `VerifyChecksum` covers a whole file. A test that flips a bit in every block showed that some are skipped unless the reader is given a filter policy. The old pass never read the filters at all.

`bench/beyond-memory rebuild --gb 2 --members 2 --memory 256MiB`, old and new in turn on a quiet machine, from the first byte to serving:

| | MB/s | 2 TB would take |
|---|---|---|
| before | 308, 339, 326 | 1.7 hours |
| after | 688, 712, 764 | 47 minutes |

Both members used one disk. A bare writer made 1,345 MB/s on a disk of that kind. Rows of less than these 500 bytes cost more to check.

## MariaDB's donor

It needed [room for a second copy](mariadb-copies.md), so with disks more than half full nobody could be rebuilt. Such a donor now streams `mariadb-backup`'s output, and the recipient prepares it.
The files that Synod keeps beside the rows depend on the copy's position, which is known only after that. So the recipient names the position, and fetches them as a small ordinary checkpoint.

Streaming always would be less code. But a stream cannot be resumed, and a slow link slows the copying of the redo log. So a donor with room at first still made a copy.
The last step of a backup pauses the donor, and a stalled recipient would prolong that. The stream is given up once that step has waited 2 s for it.
A backup still needs the room, and a stream's speed has not been measured on a quiet machine.

## Faults in a stream

A review tried these by hand, on donors without room. They have no tests.

| Fault | What happened |
|---|---|
| Tables, views and triggers are created, altered, renamed and dropped throughout | The member was rebuilt at the first attempt in both runs, and all three were the same. |
| The recipient is paused for 10 s during the last step | A strong read on the donor waited 1.96 s. The stream was given up, and the other donor's succeeded. |
| A page that is in use is damaged on the donor | The recipient could not prepare the copy, and took the other donor's. The first donor is not told, so it does not look for the damage as it would after a failed copy. |

The 2 s count all waits for the link, so a link that cannot carry the last step in that time fails every stream. With 15 MB of routines and 4 MB a second, `slow-link-fails-every-stream.py` saw four fail in a row. Donors with room rebuilt the member over the same links.

## Streaming first, and on PostgreSQL too

A copy of 2 TB is written on the donor and read again, and nothing is sent until it is whole. PostgreSQL's donor did not even look whether it had the room.
Now rows of 1 GiB or more are streamed. The donor offers each recipient one stream, and makes a copy for its next attempt, so a slow link or an older recipient still gets one that can be resumed.
Streaming every size would be one rule less. But a small copy takes seconds, and its last step never waits for the link.

PostgreSQL's stream is the server's own tar archive, whose pages the server checks as it sends them. A temporary slot keeps the WAL that it sends last, and the stream is given up if the disk gets nearly full.
The recipient could have taken that WAL from the log instead. That was not built, since it would have to start at a position at which its rows are not yet consistent.

`bench/beyond-memory rebuild --members 2`, with both members on three cores of a machine whose load average was about 100. So these show no more than which way is quicker:

| MB/s, from the store's start to serving | a copy | a stream |
|---|--:|--:|
| MariaDB, 1.1 GB | 127, 143 | 168, 166 |
| PostgreSQL, 1.4 GB | not measured | 179, 143 |

With 10,000 empty tables and about 1.5 GB in all, a stream took PostgreSQL 18 s. MariaDB took 19 s in one run, and its donor paused for about 1 s.
In another, beside other clusters on the same cores, the donor paused for 7 s, and we stopped the run after 85 s. The aim of 400 MB/s has not been shown on either engine.

## A second reading

These were tried by hand under writes, with little data and a file that made it look large. Each ended with three members that had the same rows, and on PostgreSQL with every acknowledged payment.

| Trial | Result |
|---|---|
| PostgreSQL: the slot's session is ended, and the WAL is recycled | The stream failed, and the primary's succeeded. |
| PostgreSQL: the primary is killed, and the donor takes over | The same, with the other replica's. |
| PostgreSQL: `VACUUM FULL`, and a database made and dropped | The stream succeeded. |
| PostgreSQL: the disk of the logs and of the primary fills, and the donor takes over | The stream failed, and a copy succeeded. The stream's own check for room was not reached. |
| MariaDB: schema changes, with the primary killed or on a link of 80 Mbit/s | The stream succeeded. |
| MariaDB: a recipient of 0f3f3aec | It does not know the offer, and got a copy at its second round, 3 s later. A donor of 0f3f3aec sent a copy at once. |

**A rebuild can fail for ever.** With 500 tables of 50 kB of definition each, at 80 Mbit/s, a primary without room gave up three streams in a row. The fourth succeeded, once the link was fast again.
A longer limit would hold up that primary's commits for longer, so it stays, and is in the known issues. In 0f3f3aec a donor without room sent nothing at all.
