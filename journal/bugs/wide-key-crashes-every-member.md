# A wide key crashed every member

A table whose primary key had 32 columns crashed all members at once, and again after each start. The comparison's condition names every column of the key, and
the server's range optimizer crashes on a range over 32 parts of an index. A reviewer of the runtime found it at da5c29de.

Now the optimizer sees only the first 15 columns, and the rest of the condition is inside an `IF`. The limit is 15 since a secondary index can have each column twice.
The same rows are selected, so members of two builds still agree.

Test: `mariadb::maintenance::sums::a_key_of_the_most_parts_is_compared`.

Cost: rows that agree in the first 15 columns of their key are scanned, and not sought. That was not measured.

A client could still write such a condition itself, and so crash the server that it asked. An index of 31 columns on a table with a primary key did it too, since InnoDB appends that key.
So an index of 32 parts is now refused, by `CREATE`, `ALTER` and adoption. A table from an earlier build keeps it. Test: `mariadb::maintenance::sums::a_clients_range_over_the_most_parts_of_a_key_crashes_no_server`.

A reader found that a temporary table could still have such an index. [The range itself is now made safe](range-over-32-parts-crashes.md).
