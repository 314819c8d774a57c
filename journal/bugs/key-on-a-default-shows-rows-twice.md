# A key on a column's default showed rows twice

A virtual column was `CONCAT(DEFAULT(r), n)` and had a key, and the default of `r` was `synod_role()`. After an `UPDATE`, replicas showed the old row and the new one through that key. With `NOW(6)` the primary did too.
The server takes `DEFAULT()` for a constant, and so computes an entry that it cannot find again. A reviewer of another fix found it.

A table is now refused if it has such a call in a virtual column, a default that is an expression, and a virtual or hashed key. It costs those tables, also where the three have nothing to do with each other.
The test is `mariadb::rules::unrepeatable::no_key_is_computed_from_a_default_that_is_an_expression`. A table that an earlier build has made keeps its key.

`synod check` and adoption now name such a table, as `mariadb::server::adoption::each_table_that_could_not_be_created_is_named` shows. Its entries hold values that cannot be computed again.

**Such a key from an earlier build** stayed a known issue, and showed rows twice. The developer who mended that found that a `UNIQUE` one also stopped a replica, on a duplicate that only it had.
Each member now marks the table's keys on virtual columns as disabled when it opens the table, so queries go by other ways and are right. `HANDLER ... READ` of such a key gets 1235.
So do inserts and updates, if the key is unique. The test is `mariadb::rules::unrepeatable::such_a_key_from_an_earlier_build_shows_each_row_once`.

That costs those queries their key, and those writes until the key is dropped, in each table that `synod check` names for this. It rests on one more place in the server's memory, which each start tries out.
