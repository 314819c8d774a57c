# A unique key that was being built ordered no writes

**Problem.** One transaction frees a value, and the next gives it to another row. While [a build](../online-schema-changes.md) adds a unique key on that column, a replica could apply the two side by side.
Its build might then meet a duplicate and fail, and the replica would stand still for the whole statement. Reading the code showed it. No build was seen to fail in this way.

**Cause.** The primary works out what a transaction must wait for from the keys in its write set, and the server names only the keys that exist.

**Fix.** While a build may add a unique key, its table counts as one row, as a table with a key of text always does. The primary reads the catalog again when the build ends, also if it is given up.
To treat every built table so would be simpler, but would slow the replicas during the common build of a plain index.

**Test.** `mariadb::schema::builds::writes_to_a_table_wait_for_each_other_while_it_gains_a_unique_key` reads the dependency from the log, which needs no lucky timing.

**Cost.** During such a build, replicas apply that table's transactions in turn, apart from the rows that they can regroup. That was not measured.
