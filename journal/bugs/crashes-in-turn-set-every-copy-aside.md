# Crashes in turn set every copy aside

The primary died inside a schema change that began with `SET STATEMENT`, and the others while they finished it. No disk was harmed, but each member gave up its rows, whether or
not a peer had any, and the cluster stayed down. It was known before, and the check of the promises showed it at da5c29de.

Before a change of tables that has no footprint, a member now notes a sum of all definitions and one of InnoDB's dictionary, and the footprint of the statement without its `SET STATEMENT`.
After a crash it still prefers a peer's rows. But if that note can show that its own hold all of the change or none, it keeps them as `retired/spare`, and takes them back when no peer sends any.
They are then exactly the log's up to some position, so the members need not agree on who does that.

Doing by rule what the documented command does was rejected. It runs the statement again, which swaps two tables back, and it keeps a partitioned table that is half renamed.
So rows that hold a part of a change still wait for an operator, and so do those that were in a statement about accounts, databases, views, triggers or stored programs.

The tests are in `mariadb::schema::last_copy`: `a_sole_member_takes_its_rows_back_whenever_it_is_killed_in_a_change`, `stores_that_are_killed_in_turn_in_a_change_come_back_unaided` and
`rows_are_taken_back_only_if_they_hold_no_part_of_the_change`.

It costs a new file, `synod-before-change`, which earlier builds ignore. Each such change reads all definitions and the dictionary, and syncs twice more, while writes wait.

An attack measured that on a busy machine, with tables of 31 columns. Beside 8,000 a `DROP` of two took 1.1 to 1.4 s instead of 0.15 s, and beside 20,000, with a replica, 3.3 to 6 s. A primary that stands still for
five gives up its lease. So nothing is summed beside more than 5,000 tables, and only a footprint then brings rows back. The test is `before::tests::a_dictionary_that_would_take_too_long_is_not_summed`.

Half of a `DROP TABLE` of several tables no longer waits. A member notes their names first, in `synod-drop`. If after a crash the first ones are gone, from InnoDB too, and all the others are there, the sender's rights
have been checked. The rows are then kept as a spare, and once they are taken back the rest are dropped in order, under the session's `foreign_key_checks`. The change then counts as one that a recovery has found whole.
If a foreign key has kept a table, or keeps one now, the rows wait for an operator as before. A sweep of kills through the statement found that the server can leave a dropped table's file, so that is removed too.
The test is `a_sole_member_comes_back_unaided_from_half_a_drop_of_tables`. It costs two more syncs in such a statement, and a file that earlier builds ignore. That was not measured, and no power was cut in it.

Half of a `DROP DATABASE` is finished in the same way, once any of its tables without partitions is gone, and unless a table of another database refers to one of its own. Its folder, InnoDB's tables, its routines and its events must
then all be gone. The test is `a_sole_member_comes_back_unaided_from_half_a_drop_of_a_database`. It costs a reading of that database's definitions and two syncs, which was not measured, and a word in `synod-drop`
for which earlier builds ignore that file. Of 12 kills at its removals of files or just after the last, only that at the first left the member down. No power was cut in it.

The rest is open, and was not tried: partitions, a `DROP DATABASE` that has dropped no table yet, `CREATE OR REPLACE`, and accounts. `a_sole_member_comes_back_unaided_from_half_a_change` is expected to fail.

An attack killed the server inside such statements, with a temporary table, a trigger, a sequence and foreign keys among their tables. It found that `DROP TABLE a, p` was finished though a child of `p`
would have failed it: the server that drops the rest does not object, whatever `foreign_key_checks` is. A parent's rows were lost so. InnoDB's dictionary is now asked first, and such rows wait for an operator.
The test is `no_recovery_drops_a_table_that_a_foreign_key_would_have_kept`.
