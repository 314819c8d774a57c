# A deletion ignored a foreign key while the child was being copied

A `DELETE` or an `UPDATE` of a parent that began near the end of a copy of its child neither cascaded nor failed on the primary. It was logged after the change, so replicas
did. Members differed, or all writes stopped. The check of the promises found it at da5c29de.

**Cause.** InnoDB lacks the key for a moment, as on a stock server, and we let the write commit afterwards.

**Fix.** The primary reads InnoDB's foreign keys before and after each change of tables (`links.rs`). A transaction whose first change came before the end of that gets 1213, if it
has removed a key of a parent whose child was worked on, or has written a child whose parent was. That also covers a key that is added after the write.

**Test.** `mariadb::commit::cascades::no_write_commits_that_has_overlapped_a_change_of_its_foreign_keys`.

**Cost.** Those transactions must be sent again. Each change of tables holds up writes for two more readings of the foreign keys, which was not measured.

**Rejected.** Holding statements until the change is over. One that had begun before, and waited for a lock, would need this check all the same.

**The attack.** Open transactions were held across `DROP DATABASE` of a parent, `CONVERT TABLE`, a rename onto a missing parent, a new grandchild, and new keys to stored and virtual columns.
Each got 1213. A key to a table with [a very long name](acknowledged-child-is-cascaded-away.md) was missed, and both replicas failed the record. And the drop of a child failed payments into its siblings, since the
server names the parents too (`a_payment_outlasts_the_drop_of_another_child_of_its_parent`). Both are mended.
