# A range over a `CHAR` key without padding misses rows (open)

A tester of the fixes for IDs found it, as a difference between the row store and a stock server.

**How it shows.** With a `CHAR` key in `utf8mb4_nopad_bin`, MariaDB's `k < 'a\t'` misses `'a'`, and its `k > 'a'` misses `'a\t'`. With `IGNORE INDEX`, or without an index, it finds them.
So does the row store, which is right. A member on MariaDB misses the row as a stock server does.

**Cause.** It is the server's: [the index and SQL have other orders](comparison-passes-over-rows.md). The index seems to pad values with blanks. No fix has been tried.

**Test.** `mariadb::false_alarms::a_range_over_a_char_key_without_padding_finds_every_row`, which is expected to fail.
