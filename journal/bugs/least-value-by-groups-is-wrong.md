# `MIN()` by groups gave `NULL`, or a group twice

Found by a reviewer of [the fix for ranges over 32 parts](range-over-32-parts-crashes.md), with very wide keys. Two columns are enough. On a stock server 57 of 12,150 random queries
gave other rows than without the index. `MIN(v)` was `NULL` under `v IS NULL OR v <= 2`, and a group came twice under `g = 0 AND v <> 2`.

**Cause.** The server's loose scan, which skips from group to group, mistakes several intervals of that column.

**Fix.** The optimizer asks the column about each comparison before it plans such a scan. Every class of column now says no, as an `ENUM` does (`wsrep/src/workarounds/plans.rs`). It sees one comparison at a time, so it cannot allow a lone one.

**Test.** `mariadb::reads::plans::the_least_value_of_a_group_is_found_in_several_intervals`, with nine types.

**Cost.** Such a query reads all of its range. With 200,000 rows in 100 groups, one took 43 to 46 ms instead of 3 to 8, in three runs on a busy machine.

**A tester of this fix found** that a lone comparison is not safe either: on a stock server `MAX(v)` of an `INT` under `v < 8.5` gave no groups at all.

That tester also mended `v IS NULL OR v IS NOT NULL`, about which no column is asked. A loose scan is dropped if one of its intervals runs from `NULL` upwards, and all rows are read (`wsrep/src/workarounds/ranges.rs`).
That takes one more hook. Test: `mariadb::reads::plans::the_least_value_of_a_group_is_found_if_it_may_or_may_not_be_null`.
