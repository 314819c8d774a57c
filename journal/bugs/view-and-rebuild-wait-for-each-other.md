# A view and a rebuild waited for each other

One replica was down and the other had lost its rows. A `CREATE VIEW` on the primary waited for a replica to catch up, and held a lock meanwhile. The checkpoint for the
rebuild waited for that lock. A reviewer of the runtime found it at da5c29de.

**Fix.** None of its own. Such a change now gets 1205 unless another copy is safe (see [the crashes in turn](crashes-in-turn-set-every-copy-aside.md)), and so gives up its lock.
The cost is recorded there.

**Test.** `mariadb::schema::last_copy::a_stream_of_views_does_not_hold_up_the_only_rebuild` sends the statement again after each 1205. On da5c29de the rebuild had not ended after 90 s.
