# An old page of a MariaDB member allowed an overdraft

**Found by** a review of the limits, whose proof for a single file was unsound.

**Problem.** One disk lost a page's last write, or one old file was put back after a crash. The member served the old balance, and as the primary it acknowledged a second payment from an empty account.

**Cause.** An old page has a right checksum, and nothing knew how new it should be.

**Fix.** The library notes the LSN of each page that InnoDB writes, in a file for each tablespace, and holds each read against that. An older page is never returned: the member leaves a mark, starts over, and is rebuilt as for any damage.
The checks at a start go through the library too, so recovery cannot hide an old page by applying later redo to it.

| Option | Verdict |
|---|---|
| One noted page for each file | It shows an old file, and no lost write |
| Note each write at once, and at a start forget the notes beyond the checkpoint, as [on PostgreSQL](../postgres-page-notes.md) | InnoDB logs no whole pages. A page that was written beyond the checkpoint can hold changes from before it, so a kill would hide their loss |
| Keep a write in memory until its file is synced, and note it then | Chosen. Each note is true after any crash, and needs no sync. We also took it to stay true if a release without notes runs on the rows. It does not if that release is killed [inside a recovery](crash-in-recovery-makes-a-page-old.md) |
| Stand in for `io_uring_submit` | The end of a read is seen by inlined code, which no library can replace. So native asynchronous I/O is off |

The notes of rows that are found to be a copy are removed, since they may be of another moment. Such rows keep [their own rules](restored-files-lack-a-payment.md).

**Cost.** Each read of a page opens and reads its note, and each written page adds a write of eight bytes. The notes take a 2,000th of the rows' size. Pages are written and read ahead by 4 to 16 threads each, and no longer by the kernel's queue.
That should cost throughput on a disk that is slow to answer. We loaded 700,000 rows into a member with 128 MiB, and scanned them three times. The builds took turns, on a machine that was so overloaded that only a large difference could show:

| Seconds | Three loads | Nine scans |
|---|---|---|
| before | 14.0, 17.2, 14.5 | 6.8 to 9.7 |
| with the notes | 22.0, 15.8, 14.5 | 5.2 to 10.5 |

Later, on a machine that ran nothing else, aa4686f8 was [compared with release 97bbc832](../cost-of-fixes.md#rows-five-times-the-size-of-mariadbs-cache) in three runs each, with rows five times the size of a cache of 64 MiB.
It made 3,652 uniform transfers a second (3,498 to 3,724) against 3,576 (3,012 to 3,858), so no loss of rate shows. Its p99 was 127 ms against 110, and higher in every run.
That includes every other fix since the release, and no slower disk was tried.

**What is left.** `mariadb-backup` reads past the library, and a copy has no notes. So a member that is rebuilt from such a disk gets the old page: `tests/known-bugs/rebuild-copies-an-old-page.py`. The notes could travel with the copy if they were taken before it begins, which was not built.
By reasoning, these are left to the comparison too: a page that has not been written since the upgrade or a rebuild, a note that a power cut or a restore takes back together with its page, and most pages under `O_DIRECT_NO_FSYNC`. The scrub does not read the notes.

**Tests.** `tests/fixed-bugs/old-page-allows-an-overdraft.py`, and `a_single_file_that_is_put_back_after_a_crash_is_never_served`. `power-cuts-make-no-page-old.py` guards against false alarms, with a cache of 8 MiB and three formats of pages.

`a_power_cut_inside_the_drop_of_a_foreign_key_never_leaves_half_of_it` failed once with this change, in a run whose programs were rebuilt under it, on an overloaded machine. Its output was lost, so the cause is unknown. Five runs that were meant to show it passed.
