# A function of Synod's in a table's definition kept its store from starting

A table had `DEFAULT (synod_role())` and an index on a virtual column, or a hashed key. After a stop, the store never served again, and printed nothing. da5c29de does the same.
The server that recovers the rows spun in InnoDB's purge, in `open_purge_table`, and its shutdown waited for that. It has none of Synod's functions, which would explain why it cannot open the table.

Such a table is now refused, and `synod check` names one. The test is `mariadb::unrepeatable::no_table_has_a_function_of_synods_beside_a_virtual_key`. It costs those tables.

**One that an earlier build has made is as dangerous as it was**, which `tests/known-bugs/own-function-keeps-a-store-down.py` shows. No cure was tried. One would be to give those runs of the server
stand-ins for the functions, before InnoDB starts.
