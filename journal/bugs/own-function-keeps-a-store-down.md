# A function of Synod's in a table's definition kept its store from starting

A table had `DEFAULT (synod_role())` and an index on a virtual column, or a hashed key. After a stop, the store never served again, and printed nothing. da5c29de does the same.
The server that recovers the rows spun in InnoDB's purge, in `open_purge_table`, and its shutdown waited for that. It has none of Synod's functions, so it could not open the table.
A reviewer of another fix found it.

In the runs before a start, the parser now takes a constant for any such call. The purge computes only indexed columns, which cannot call these functions. The server that serves has the real ones.
Such tables were refused for a while, and are allowed again, so the test of that refusal is gone.

The test is `mariadb::rules::unrepeatable::a_store_starts_with_a_function_of_synods_beside_a_virtual_key`. The cost is one more hook, in `stand_ins`.
`innodb_force_recovery` was not tried, since it would also pass over the damage that those runs are meant to find.

An attack tried twelve definitions. One brought such a call [into a key](key-on-a-default-shows-rows-twice.md). The others were refused, or opened with the stand-ins.
