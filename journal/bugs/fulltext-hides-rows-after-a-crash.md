# A FULLTEXT index still hid new rows in some tables

**How it showed.** After a crash, `MATCH` found 5 of 20 new rows if the table's first deletion came after the start, if its index was `IGNORED`, or if it was named like a device, such as `con`.
Without a crash it did the same after an `ALTER TABLE` that has InnoDB load the table anew, if the deleted rows had no words. Who found it was not recorded.

**Cause.** InnoDB sets its counter of documents at the first insert or search, by the rows that are left then. [The first fix](fulltext-index-lacks-rows-after-a-crash.md) knew only the deletions from before the start, and needed a `MATCH` to work.

**Fix.** No new document gets the number of a deleted one. Each commit notes its highest deleted number, and raises the counter. A start only reads the list, so it needs no `MATCH`,
and the number holds even if the table cannot be opened then. The name of a device is now spelled rightly.

**Test.** `mariadb::apply::fulltext::no_table_gives_a_new_row_the_number_of_a_deleted_one`.

**Cost.** Each commit that changes such a table walks its documents once more, and each lock of any table takes a shared lock of ours. Neither was measured. The counter's place is now known by the words around it alone,
and no longer checked against the saved number. In a build of the server where it is not found, a start purges the list as before, but later deletions are not guarded, and the store says so.

**Attack.** No search hid a row through a rolling upgrade from da5c29de with a kill of each member, a restore, an adoption and a kill of all three, with six tables of different widths. No store failed to find the counter.
By reading, a wrong word can be taken only if the right way is not there, since two finds count as none.

Two siblings have files of their own: [an index that is added again](fulltext-index-added-again-hides-rows.md), and [rows that commit late](fulltext-loses-late-rows.md).
