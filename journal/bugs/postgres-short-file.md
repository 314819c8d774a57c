# A PostgreSQL member with a short file served fewer rows

**The problem.** A table of 10,000 rows, cut on a stopped replica, had 226 after a switchover to that member, with no error. A rebuild from that member would have passed the loss on.

**The cause.** Checksums cover only pages that are there and not blank. The server takes a table's length from its file, and a zero in `pg_xact` for an abort.

**The fix** is a census: each file's durable length, and a hash of `pg_xact` below the checkpoint's oldest running transaction. It grows after each checkpoint, since the WAL restores
anything newer. It is checked before each start, every 1 to 10 s, and after each base backup. A false alarm would be worse than the bug, because one power cut could raise it on all members.

| Option | Verdict |
|---|---|
| List the files when the server stops | There would be no list after a power cut, when damage is likeliest |
| `pg_class.relpages` | It is an estimate, and is corrected only after a truncation |
| Read truncations and drops from the WAL | An abort and the reset of an unlogged table remove files with no flushed record. Each missed case is a false alarm |
| Have the server announce each `unlink`, `truncate` and `ftruncate` first | Chosen. It knows no kind of record, and the trial proves that the calls arrive |

An announcement costs a sync. After about 70, or on a full disk, the server voids the census instead, and the store takes a new one. The hash of `pg_xact` ignores a shutdown's checkpoint.
The first draft took that to mean that nothing runs, but a prepared transaction does.

**The scrub** [reads the files itself](../bad-seconds.md#background-work-on-postgresql), so it covers indexes and `template0` too. It waits for the first checkpoint after a start: until then a torn page can fail its checksum and
still be restored from the WAL. Blank pages have [an entry of their own](postgres-blank-page.md).

The tests are in `postgres::damage`.

The [notes of pages](../postgres-page-notes.md) have since replaced the census's lengths, bits and hashes.
