# Two plain uses lost a row from a FULLTEXT index, as on a stock server

A tester of the operator's tools found the first, and a tester of [the fix for merged write sets](merged-write-sets-lose-fulltext-rows.md) the second. `MATCH` missed the row on every member.

1. One transaction inserts a row or changes its text, and a later statement of it lowers the row's primary key. InnoDB looks the row up by its document's number as it commits.
   That number now has two entries, and it evidently takes the last, which is marked as deleted.
2. `SET NULL` clears a column that is in such an index. InnoDB removes the row's document and adds none, so its other words are no longer found, in any index of the table.

**Fix of the first.** The row needs a new document, and InnoDB gives one only if it sees an indexed column change. So if a primary key changes in a transaction that has documents,
each member shows InnoDB an old row whose texts are empty. The write set has the true one. Two cases get 1235 instead, once the transaction has written such text:

- InnoDB also takes the write set's keys from the old row. So the text may not be in an ordered index of which a column changes.
- A cascade passes through no call of ours. So a parent's key may not change if that can cascade into such a table's primary key.

**Fix of the second,** by a refusal. If a change can lead to such a `SET NULL`, and turns out to have removed a document other than its row's own, it is undone and gets 1235.
A parent without such children can still be deleted. The author of this fix found that a stock server crashes if two keys clear one row. With two keys on a table's indexed
columns, the parent's change therefore gets 1451 before it is tried.

**Tests,** in `mariadb::apply::fulltext`: `a_row_that_gets_a_lower_key_in_the_same_transaction_stays_in_the_index`, `no_cascade_changes_the_key_of_a_row_whose_text_is_new` and
`no_foreign_key_sets_a_column_of_the_index_to_null`.

**Cost.** Those refusals. The first two do not ask whether the key gets lower, or whether it is that row whose text is new. `synod check` names a table with such a `SET NULL`, and so adoption refuses it.
A row whose key changes beside other documents is indexed again, which was not measured. An index that has lost rows stays so until `ALTER TABLE ... FORCE`.
