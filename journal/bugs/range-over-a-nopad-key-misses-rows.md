# A range over a `CHAR` key without padding missed rows

A tester of the fixes for IDs found it, as a difference between the row store and a stock server.

**How it showed.** With a `CHAR` key in `utf8mb4_nopad_bin`, MariaDB's `k < 'a\t'` missed `'a'`, and its `k > 'a'` missed `'a\t'`. With `IGNORE INDEX` it found them, as the row store does.

**Cause.** It is the server's: [the index and SQL have other orders](comparison-passes-over-rows.md). The index pads values with blanks.

**Fix.** The optimizer asks a column for the interval in which it meets a comparison. Such a column now gives one only for equality, also for the choice of partitions (`wsrep/src/workarounds/plans.rs`).
Then 1,000 random conditions in five such collations found the same rows with an index as without, once [a sibling](between-is-taken-for-equality.md) was mended too.
An attempt that failed: `can_optimize_range` answers with a code whose zero means yes, which its mangled name does not tell.

**Test.** `mariadb::reads::plans::a_range_over_a_char_key_without_padding_finds_every_row`.

**Cost.** Such a range now reads the whole index, and a write by it locks all that it reads. A narrow one among 200,000 rows took 41 to 45 ms instead of 0.5 to 1.2, in three runs on a busy machine.
`LIKE`, and a `VARCHAR`, keep their ranges.

**A tester of this fix** mended `MIN()` and `MAX()`, which took the first or last entry of an index without asking for an interval. Over such a column they now give the optimizer another function's kind
(`wsrep/src/workarounds/extremes.rs`), and so read all rows that meet the condition. That takes two more hooks, and was not measured. Test: `mariadb::reads::plans::the_least_char_without_padding_is_the_same_with_an_index`.
The server's `ORDER BY` pads such a column with an index and without.
