# The comparison passed over rows

With a key of `YEAR(2)`, or of a `CHAR` in a `NOPAD` collation with a tab in it, `synod verify` read 164 of 255 rows, and passed on members that
differed. It seeks by the index and filters by SQL, and for these types the two have other orders. A `YEAR(2)` in any column was also summed without
its century. A reviewer of the runtime found it at da5c29de.

Such a year is now taken in full, and such a text by its bytes, so that the server does not seek. A piece that has fewer rows than were asked for is
an error. The sums of backups go by the same rules.

Test: `mariadb::maintenance::false_alarms::rows_are_compared_though_their_index_sorts_otherwise_than_sql`. Cost: a large table with such a key is slow to compare,
as one with a prefix is. That was not measured. Until all members read format level 3 they compare as before, since an earlier build would take the
other sums for a difference. An attempt that failed: an expression in the column's own collation counted a row twice in `latin1`.

An attack tried 14 more types and 11 more collations. With a prefix in `cp1250_czech_cs`, 387 rows counted as 388. Every prefix of a text now goes by its bytes. The same test shows it.
