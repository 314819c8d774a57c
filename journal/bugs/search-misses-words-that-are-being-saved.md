# A search missed rows while InnoDB saved their words

**How it showed.** The author of [another fix](fulltext-loses-late-rows.md) found it. With no fault, `MATCH` now and then missed a committed row, and the next search found it. A stock 10.11.19 does the same.

**Cause.** A saving writes the cached words to tables, empties the cache, unlocks it, and commits only then. A search in between finds them in neither place.

**Fix.** `searches.rs` looks at the saving's state, under the cache's lock, before and after each search. One that may have overlapped the emptying is run again. The third try lets no saving begin until it is done, so it is the last.

**Test.** `mariadb::apply::fulltext::no_search_misses_a_row_whose_words_are_being_saved`. By hand, beside one writer, 31 of 14,292 searches for a word, a phrase or 20,000 rows missed one before, and none of 11,706 after.

**Cost.** A search may run three times, and wait for a saving to end. In single runs on a very busy machine, that load made 18% fewer searches. With four writers it made 27% fewer, and the longest took 0.66 s instead of 0.44.
Commits were about as many. A saving that falls due during a third try waits for the next new row. There is one more hook, and it writes two fields of InnoDB's.
In a build of the server where those do not look as expected, searches are not guarded and late rows are not saved at once.
