# `BETWEEN 'A' AND 'a'` found only `'A'`

The author of [the fix for ranges without padding](range-over-a-nopad-key-misses-rows.md) found it with random conditions. With an index on a column in `utf8mb4_nopad_bin`, the server missed all rows above the first bound.

**Cause.** The optimizer takes a `BETWEEN` with equal bounds for an equality. It compares them in the session's collation, unless the column says that it is binary.

**Fix.** A column of text says so when it is asked for that purpose (`wsrep/src/workarounds/between.rs`).

**Test.** `mariadb::reads::plans::a_between_whose_bounds_differ_only_for_its_column_finds_every_row`.

**Cost.** Two more hooks, which were not measured. Bounds that differ only in case are searched as a range, even where they are equal.

**A tester of this fix found** that it left out `ENUM` and `SET`. They now answer in the same way, and the same test has them.
