# A FULLTEXT index lacked rows after a crash

After a kill in a commit, `MATCH` on that member found none of ten committed rows. InnoDB commits its list of deleted documents before the rows. When the record was applied again,
it stopped at the first number that was in the list already, and never added the new documents. It was known before, and a reviewer of transactions showed it at da5c29de.

Now a start reads those lists, and commits leave out the removals that are in them.

A sibling needs no commit to be cut short. If the newest documents were deleted before a crash, InnoDB gives their numbers out again, and the new rows count as deleted.
A start now looks for that, and raises InnoDB's counter above the list. No function does that, so the counter's place is searched for. [A later fix](fulltext-hides-rows-after-a-crash.md) does the same for deletions after the start.

The first fix had InnoDB purge the index instead, and a reader found that too slow. All members needed it at once after they were killed, and so did a plain restart if the deleted row had no words.
With 99,000 words on a busy machine, writes were back 7.1 s after a kill of all three, and now after 1.8 s. The purge is left for a build of the server in which the counter is not found, and no test reaches it.

Tests: `mariadb::apply::fulltext::a_commit_that_a_crash_has_cut_short_reaches_the_index`, `a_row_that_is_written_after_a_crash_is_not_taken_for_a_deleted_one`
and `a_start_purges_no_index_and_new_rows_are_found_all_the_same`.

Cost: a start reads each list, and keeps 8 bytes for each number, which was not measured. A purge keeps the member from serving for as long as it takes: about 30 s for 100,000 distinct words,
on a stock server and a busy machine. A rebuild of the table would write its definition anew on one member.
Until the record has been applied again, a read with `wsrep_sync_wait = 0` can miss the rows that it is about to change.
