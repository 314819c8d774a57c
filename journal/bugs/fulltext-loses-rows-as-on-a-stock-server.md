# Two plain uses lose a row from a FULLTEXT index, as on a stock server (open)

A tester of the operator's tools found the first, and a tester of [the fix for merged write sets](merged-write-sets-lose-fulltext-rows.md) the second. `MATCH` misses the row on every member.
A restart can bring back that of the first case, and then on that member alone.

1. One transaction inserts a row or changes its text, and a later statement of it lowers the row's primary key. InnoDB looks the row up by its document's number as it commits.
   That number now has two entries, and it evidently takes the last, which is marked as deleted.
2. `ON DELETE SET NULL` clears a column that is in such an index. The row's other words are no longer found, in any index of the table.

**No fix was built.** In both cases the row needs a new document, and InnoDB gives one only if it sees an indexed column change. We could show it a false old row for the first case.
But it takes the keys of the write set and the old values of virtual columns from that row too, and a cascade passes through no call of ours.

**Tests**, which are expected to fail: `mariadb::fulltext::a_row_that_gets_a_lower_key_in_the_same_transaction_stays_in_the_index` and
`mariadb::fulltext::a_row_stays_in_the_index_when_a_foreign_key_sets_one_of_its_columns_to_null`.
