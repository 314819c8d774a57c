# Two appliers waited for each other for ever

One transaction deleted a child that had no parent, and the next inserted that parent and deleted it. InnoDB names no parent for such a child, so their keys did not conflict.
On a replica the second overtook the first and cascaded to the child. It then waited for its turn to commit, and the first for its lock. With `RESTRICT` it failed instead.
It was known before, and a reviewer of transactions showed it at da5c29de.

Now a transaction that removes a value from a column to which a foreign key refers waits, on replicas, for all earlier ones that have used that key's table.

Test: `mariadb::rules::foreign_keys::a_replica_removes_no_parent_before_an_earlier_orphan_of_its_key_is_gone`.

Cost: replicas apply deletions of parents less in parallel, and the primary reads the write set of each transaction that writes a parent, under the commit lock. Neither was measured.
An update of a parent's other columns waits for nothing new, unless its write set is over 1 MiB. Records that an earlier build has logged lack the dependency.
