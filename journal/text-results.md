# Functions that return text on MariaDB

Decided on 2027-01-05, and it holds: each function that returns text is also entered as a built-in function, which casts the loadable one.

The Python recipe for lost answers paid twice on MariaDB. The server marks the result of every loadable function as binary, PyMySQL
hands that over as `b'committed'`, and the recipe took whatever was not `"committed"` for a no. Its test ran only on the row store.
There were two faults, and both are fixed: the recipes retry only on `aborted`, and the functions return text.

| option | why not |
|---|---|
| Tell people to write `CAST(... AS CHAR)` | Whoever forgets it pays twice |
| Stored functions that wrap the loadable ones | They belong to one database, so every call would need its name |
| Overwrite the collation of the call's `Item` from the function's `_init` | It needs the offsets of two C++ classes. By the server's source, `SET @id = synod_txn_id()` would stay binary, since a variable takes the character set of the buffer |
| A function plugin for each name | Its interface version is the server's exact release, and `CREATE FUNCTION` refuses the name of a plugin |
| **An entry in the parser's table of built-in functions** | Chosen. It calls only exported functions, and each start tries it out |

The cast is to `ascii` and not to the connection's character set. A cast ranks with a column when collations are compared, so
`WHERE id = synod_txn_id()` would otherwise fail on a column of another collation. The price is that a literal which is not ASCII needs
a `CONVERT` before it can be joined to the result.
