# A search for a phrase missed a row that had committed late

**How it showed.** The author of [another fix](search-misses-words-that-are-being-saved.md) found it. Beside four writers whose transactions overlapped, 372 of 889 searches for a phrase missed a committed row, and none of 679 beside one writer.
It takes only two rows that share a word and commit in the other order. A stock 10.11.19 does the same.

**Cause,** probably: InnoDB goes through the documents of the phrase's words side by side, and takes each list to be in the order of their numbers. They are in the order of their commits.

**What was tried,** by hand on a stock 10.11.19. None of it was built into the library.

- Having InnoDB save its words after the late commit, as [the library then did](fulltext-loses-late-rows.md). After an `OPTIMIZE TABLE` with `innodb_optimize_fulltext_only`, the test's row is found. But it is not if an earlier
  row has the shared word too, not even after a second one. So this would pass the test and leave the bug.
- Searching otherwise. Natural language mode and `"..." @2` miss the row as well. `+common +fresh` finds it, but then the library would have to match phrases itself, by InnoDB's rules for words.
- Refusing a late commit with 1213. Of 1,000 transactions by four writers, each of one insert, 70 were late. That is too many for SQL that works today.
- Numbering the row anew. Changing its text and changing it back mends it, and so does `ALTER TABLE ... FORCE`. The library would have to write rows again as their transaction commits, on appliers too.

**Fix.** [One transaction at a time adds documents](../fulltext-turns.md), so none commits late. An index that is wrong already needs `ALTER TABLE ... FORCE` once.

**Tests,** in `mariadb::commit::fulltext_turns`. Without the fix `a_phrase_is_found_in_a_row_whose_transaction_was_open_beside_a_later_one` found nothing,
and in `no_member_misses_a_row_of_many_writers_through_crashes` a phrase found 26,830 of 33,900 rows.
