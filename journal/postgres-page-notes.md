# Notes of what each PostgreSQL page should be

**The problem.** Nothing knew how new a page should be. An old version has a valid checksum, so a member served it. Worse, the first change to a page after a checkpoint logs all of it, and replicas take that image unseen.
Even a read does so, since it sets a hint bit. So one lost write on one disk took a payment from all members, and `synod verify` then passed.

**The rule.** No page is served, changed or copied if it is older than its member last wrote it.

| Option | Verdict |
|---|---|
| Compare the members more often | The comparison's own read spread the old page |
| Have replicas check an image against their own page | An image has the change in it already, so there is nothing to compare |
| Widen the census's bit for each page to a lower bound of its LSN | It would lag by up to 17 hours. It is also unsound, since replay writes old images over newer pages: a trial counted 44,355 such writes in two runs |
| Note each write, and in recovery ignore notes beyond what is replayed | A page that replay has passed may still be only in the cache. The scrub and a base backup would then blame the disk |
| Note each write, and at each start forget the notes that the last checkpoint does not cover | Chosen. From then on every note is true for every reader |

[An earlier entry](bugs/postgres-blank-page.md) had rejected such notes because they seemed to need a sync before each write could be believed. They do not: replay restores whatever a start forgets.

## What is noted

| File | Note | If it does not fit |
|---|---|---|
| tables, indexes, sequences | the page's LSN | the server stops, and the member is rebuilt |
| `pg_xact`, `pg_multixact` | a hash, and whether the page is synced | the same |
| visibility maps | a hash, since bits are cleared under the same LSN | the page is blanked, [on the disk first](bugs/postgres-stale-visibility-map-returns-deleted-rows.md). [Replay allows for maps that differ](bugs/postgres-blanked-visibility-map-breaks-vacuum-elsewhere.md) |
| `PG_VERSION`, `pg_filenode.map`, `pg_twophase`, an unlogged table's `_init` | only that the file exists | the member is rebuilt |

The library checks each read, each question for a file's length, and each file that is not found. A base backup passes the same checks, and leaves the notes out. The recipient makes its own as it unpacks.
The store looks for short and missing files at each start and every 1 to 10 s, and the scrub holds every page against its note.

## False alarms

One power cut could raise a false alarm on all members. These ways to one were found by reasoning, and closed:

- **Pages that are written past the buffers,** as by an index's build. No checkpoint syncs them until the build ends, so forgetting the notes beyond the checkpoint is not enough. They are noted only as the transaction commits.
  The library tells them from a buffer's by the server's context for errors, which names the buffer. The address is no use, since a page is copied for its checksum.
- **Pages without an LSN,** which the builds of GIN and GiST write through the buffers. They get no note until they have one.
- **Unlogged relations** have made-up LSNs, and no notes.
- **`DROP DATABASE`** gives up the database's syncs, makes a checkpoint, and only then removes the files. A durable mark voids its notes meanwhile.
- **A hash fits one version only.** So a note that a start would believe is durably cleared before its page of `pg_xact` changes. That page is synced at once, or it would have no note for most of each checkpoint.
- **A release without notes** shrinks files and leaves their notes. It is known by the files of its census. Discarding the notes whenever the programs change would do too, but would read all rows at every upgrade.

Reasoning missed one, which an independent test of the fix found: [a page's LSN can fall](bugs/postgres-spgist-index-costs-the-rows.md). Now any write that would not fit its page's note durably clears that first.

**Deleted:** the census's file with its lengths, bits and hashes, the list of shrunk files, the thread that read new pages, and all of the store's syncs of a running server's files.

## The cost

Each read of a page, and each question for a length, has one more system call, and each write has two. There are two more if the notes are not among the four that a process keeps open. A checkpoint syncs twice as many files. Dropping or cutting a file takes one sync.
The notes take a thousandth of the rows' size, and a block for each file. Each start reads them all. The first start after an upgrade from 97bbc832, a restore or an adoption reads all rows once. None of this was timed.

## What is left

- A page that was already old when its notes were first made is taken as it is.
- A disk that loses a page's write and that of its note, and nothing else, is left to the comparison. So is one file that is put back with its notes after a crash.
- Maps of free space and `pg_commit_ts` have no notes. The first are hints. An old page of the second gives no time for a commit.
- A kill while a `DROP DATABASE` waits to be refused voids that database's notes, so its pages are taken as they are. An independent test of the fix found that.
- By reasoning: a kill between the clearing of a note and its sync, then a write of that page, and then a power cut could bring the old note back, and cost that member a rebuild.

**Tests.** In `tests/fixed-bugs`: `postgres-old-or-short-files-of-each-kind`, `postgres-power-cuts-raise-no-alarm` and `postgres-copied-files-in-any-order`. Also `postgres::damage`.
