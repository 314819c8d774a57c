# A replica that was a moment behind lost rows from a FULLTEXT index

Found by a tester of the operator's tools. One commit inserted a row, and a later one gave it a lower primary key. Of 20 such rows `MATCH` found all on the primary, and none or one on a replica.
Rebuilt members and restores lost them too, and `synod verify` passed.

**Cause.** An applier merges up to 64 write sets into one transaction. InnoDB indexes a row's words only at the commit, and misses the row if it has got a lower key since it was added.

**Fix.** An applier commits after each write set that names a table with such an index. So InnoDB gets those tables' changes in the primary's transactions, whatever else it does at a commit.
The applier decides that and not the queue, which hands out jobs before the schema change ahead of them has run.

**Test.** `mariadb::apply::fulltext::a_row_that_gets_a_lower_key_in_a_later_commit_stays_in_the_index`, also for a cascade, and for an index that is added later.

**Cost.** Replicas commit such write sets one by one, which we have not measured. An index that has lost rows already stays so until its table is rebuilt.
If both statements are in one transaction, a stock server loses the row too, and so did every member. A tester of this fix found a second such case. [Both are mended](fulltext-loses-rows-as-on-a-stock-server.md).
