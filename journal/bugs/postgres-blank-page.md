# PostgreSQL served a page that the disk had blanked

**The problem.** A page of zeros passes the server's checksum, and has no rows. A member with one such page counted 9,774 of 10,000 rows, with no error, until the comparison came to that page.

**The cause.** The server leaves blank pages itself: it extends a busy table or a hash index by many at once, and a crash can leave more. So the page alone does not show whether it is damage.

| Option | Verdict |
|---|---|
| Write a mark in place of each page of zeros | Holes, `fallocate` and a power cut still leave zeros. Existing data has them, and an older build would refuse the mark in a copy |
| Ask the visibility map | It knows only pages that a vacuum has found all visible |
| Ask another member at each blank page | A read would wait for the network, and fail while the others are down |
| Keep each page's last LSN beside it | It would find lost writes too. But it adds a read or a write to each of the server's, and needs a sync before each checkpoint, or a power cut raises a false alarm. Not built |
| Have [the census](postgres-short-file.md) note which pages are not blank | Chosen |

**Why that is sound.** A page that has been written stays so until its file shrinks, and the server announces that already. The store reads only pages that it does not know yet, and syncs the file before it
believes them. The library sees each `pread`, and looks a page up only if it is all zeros. That covers sessions, replay, the scrub and the donor of a rebuild.
A process that finds damage exits without an answer, and the member is rebuilt.

There is one exception to that rule. `CREATE DATABASE` logs a blank page as it is, so replay can blank a page and then fill it again. Only a base backup could see that, since it reads past the buffers. Until the
first checkpoint since the start, such a backup therefore only fails, as it does on a wrong checksum.

**The cost.** Each new page is read once more, at 32 MB a second at most. So 2 TB take at least 17 hours to be covered after a rebuild. The check of a page that is not blank ends at its first bytes, and was not measured.
PostgreSQL 18 can read through `io_uring`, which the library cannot see, so that setting is refused.

**What is left.** A page that is blanked before it has been counted, and an old version of a page, are still found only by the comparison.
An old version has a valid checksum, so only a record of each page's last LSN could expose it, at the price given above. `a_page_whose_last_write_the_disk_has_lost_is_never_served` is expected to fail.

The test is in `postgres::damage`. It also reads the holes of a hash index, which must raise no alarm.

**A second reading** looked for a false alarm, and found none. For four minutes, sessions truncated tables by vacuum and in place, filled hash indexes and unlogged tables, extended one table in parallel, and copied databases in both ways.
Each member read all its files past the buffers meanwhile, and made a checkpoint about every second. All stores were killed at once eight times, and a single one four times. The reuse of a file's number was only reasoned about.

The [notes of pages](../postgres-page-notes.md) have since replaced the census's lengths, bits and hashes.
