# A range over an index with ascending and descending parts missed rows

The author of [the fix for `MIN()` by groups](least-value-by-groups-is-wrong.md) found it with random queries. With `KEY (a, b DESC, c)`, the condition `a <= 0 AND b IN (4, 5) AND c >= 0` found 12 of 20 rows, as on a stock server.

**Cause,** by experiment: the server narrows the ends of an interval of `a` by the parts that follow, and takes the wrong end of one whose direction is not that of the part before.

**Fix.** While the server lists the ranges of such a search, nothing follows an interval that has more than one value (`wsrep/src/workarounds/ranges.rs`). Each start tries that out.
Of 7,200 random queries on such indexes 121 were wrong before, and none after.

**Test.** `mariadb::reads::plans::a_range_over_parts_in_both_directions_finds_every_row`.

**Cost.** One more hook, and one more walk of each range's intervals. Such a search reads all rows at the ends of its first interval. Neither was measured.

**A tester of this fix found** that it gave rows twice, under `a BETWEEN 1 AND 1 AND b = 3 OR c = 5`. It took ends that are equal but lie apart in memory for several values, and so read rows in an order
which a union of indexes does not expect. It now compares their bytes, as the server does. Test: `mariadb::reads::plans::a_union_with_an_index_in_both_directions_gives_no_row_twice`.
