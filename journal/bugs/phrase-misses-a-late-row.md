# A search for a phrase misses a row that has committed late (open)

**How it showed.** The author of [another fix](search-misses-words-that-are-being-saved.md) found it. Beside four writers whose transactions overlapped, 372 of 889 searches for a phrase missed a committed row, and none of 679 beside one writer.
It takes only two rows that share a word and commit in the other order. A stock 10.11.19 does the same.

**Cause,** probably: InnoDB goes through the documents of the phrase's words side by side, and takes each list to be in the order of their numbers. They are in the order of their commits.

**No fix has been tried.** Letting one transaction at a time write such a table would end this and [the loss of late rows](fulltext-loses-late-rows.md). But those transactions would wait for each other, on a lock that
InnoDB's search for deadlocks does not see.

**Test.** `mariadb::fulltext::a_phrase_is_found_in_a_row_that_has_committed_after_a_later_one`, which is expected to fail.
