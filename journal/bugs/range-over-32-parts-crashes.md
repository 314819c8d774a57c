# A range over 32 parts of an index crashed the member

It did so in a temporary table, and in one that an earlier build had allowed. To estimate a range, the optimizer walks its intervals with a stack that is one entry short.
A reviewer of another fix found it.

It has the table's engine do that walk. So that method of each engine now leads to `wsrep/src/workarounds/ranges.rs`, which hides the last part's intervals meanwhile. They are put back
for the search itself, since a loose scan for `MIN()` relies on them. Each start tries out that the intervals are found.

Tests: `mariadb::rules::crashes::a_range_over_a_temporary_tables_key_of_32_parts_crashes_no_server`, with four engines, and `mariadb::legacy::inherited::a_range_over_a_key_of_32_parts_crashes_no_server`.

Cost: one more hook, and a walk of each range's intervals, which was not measured. Such a range is estimated by its first 31 parts. The optimizer's trace walks them by itself,
so such a statement gets 1235 while `optimizer_trace` is on. A function that turned it off still crashed the server, so it gets the same in or after a stored program.
A new table still may not have such an index, since a member of an earlier build would crash on it.

An attack tried twelve ways around the trace, and none crashed. Five of 2,500 random queries gave other rows than a table without indexes. The three that were looked at were `MIN()` and `MAX()` by groups.
A stock server gets two of them wrong too, and the third with a shorter key. That has [a file of its own](least-value-by-groups-is-wrong.md).
