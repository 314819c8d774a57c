# A FULLTEXT index lacked rows after a crash

After a kill in a commit, `MATCH` on that member found none of ten committed rows. InnoDB commits its list of deleted documents before the rows. When the record was applied again,
it stopped at the first number that was in the list already, and never added the new documents.

Now a start reads those lists, and commits leave out the removals that are in them.

A sibling needs no commit to be cut short. If the newest documents were deleted before a crash, InnoDB gives their numbers out again, and the new rows count as deleted.
A start now looks for that, and has InnoDB purge the index and empty its list before anything is applied.

Tests: `mariadb::fulltext::a_commit_that_a_crash_has_cut_short_reaches_the_index` and `a_row_that_is_written_after_a_crash_is_not_taken_for_a_deleted_one`.

Cost: a start reads each list, and keeps 8 bytes for each number, which was not measured. A purge keeps the member from serving for as long as it takes: about 30 s for 100,000 distinct words,
on a stock server and a busy machine. That ruled out purging at every start. A rebuild of the table would write its definition anew on one member.
Until the record has been applied again, a read with `wsrep_sync_wait = 0` can miss the rows that it is about to change.
