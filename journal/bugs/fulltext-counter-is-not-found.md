# A start sometimes did not find the counter of a FULLTEXT index

**Problem.** `a_start_purges_no_index_and_new_rows_are_found_all_the_same` failed once in CI, and then once in 160 runs. A start had fallen back on purging the index, which takes as long as that is large.

**Cause.** The search for the counter accepts only a single way to it. A build that printed every way showed more than one in 10 of 564 searches. Each time the true way had passed the further check of the cache's sizes, and no false one had.

**Fix.** Of several ways, only those that pass that check count. If two still do, none is taken, as before.

**Test.** `a_chance_likeness_does_not_hide_the_way_and_two_good_ways_give_none` has the choice. Nothing can force such a likeness in a real server.
