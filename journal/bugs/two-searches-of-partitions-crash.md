# Two searches of a partitioned table crashed the member

**How it showed.** A tester of [another fix](search-misses-words-that-are-being-saved.md) found it. A `SELECT` with two different `MATCH`es on a partitioned table crashed the member that ran it,
and readers who repeated it brought all three down. It takes no privilege but to read. A stock 10.11.19 crashes too.

**Cause,** as the crash and the fix suggest: each partition returns the rows of the statement's last search. If the server means an earlier one, it asks that for the rank of a row which it has not come to.

**Fix.** `matches.rs` gives a partition the search that is meant before each read.

**Test.** `mariadb::apply::fulltext::two_searches_of_partitions_find_what_they_do_in_a_plain_table`.

**Cost.** Each row of such a search costs a look at the partitions before its own, which was not measured. It rests on two more layouts in the server's memory.
