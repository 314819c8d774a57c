# A key on a column's default showed rows twice

A virtual column was `CONCAT(DEFAULT(r), n)` and had a key, and the default of `r` was `synod_role()`. After an `UPDATE`, replicas showed the old row and the new one through that key. With `NOW(6)` the primary did too.
The server takes `DEFAULT()` for a constant, and so computes an entry that it cannot find again.

A table is now refused if it has such a call in a virtual column, a default that is an expression, and a virtual or hashed key. It costs those tables, also where the three have nothing to do with each other.
The test is `mariadb::unrepeatable::no_key_is_computed_from_a_default_that_is_an_expression`. A table that an earlier build has made keeps its key.

`synod check` and adoption now name such a table, as `mariadb::adoption::each_table_that_could_not_be_created_is_named` shows. Until its key is dropped, it still shows rows twice:
its entries hold values that cannot be computed again. To refuse the use of such a key was not tried.
