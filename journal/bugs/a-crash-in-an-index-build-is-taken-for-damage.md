# A crash in the build of an index was taken for damage

**Problem.** A member that was killed while it filled a new index came back, said that a page had a wrong checksum, and was rebuilt. All members [build at once](../online-schema-changes.md), so one power cut could have done that to all.
The outside check showed it once, in `failovers-in-builds`. Kills that were timed by the growth of the redo log then showed it four times in five.

**Cause.** InnoDB logs the allocation of each page of a new index at once, and its contents only when it is full. After a crash the last pages of each level are therefore in use and blank, and were still so when the first scrub ran.
The scrub takes such a page for one that the disk has lost. We first suspected a torn page from an earlier power cut.

**Fix.** The root of such an index stays an empty leaf until the end. So the scrub passes over a blank page in a segment of an empty root, to which nothing can lead.
Waiting would not help: InnoDB had still not freed such an index after a further restart. And to have the server read the table would cost a scan.

**Test.** `a_blank_page_is_lost_only_once_its_index_is_finished`, in the audit crate, uses a file that it makes itself. The file of a real crash also raised the alarm before the fix, and not after it.

At first only a table's first 42 indexes [were covered](crash-in-a-late-index-costs-the-rows.md).
