# The row store ignored a column's collation

Found by a tester who sent the same statements to the row store and to MariaDB. It was left over from [that bug](answers-differ-from-mariadb.md).

**How it showed.** In a table with `CHARSET=utf8mb4`, `WHERE v = 'A'` missed a row with `'a'`, and under `COLLATE=utf8mb4_bin` so did `'a '`. In a database with such a clause, a key held both `'a'` and `'A'`.

**Cause.** The clauses were parsed and dropped.

**Fix.** The catalog keeps the collation of each database and each column of text. Comparisons, `IN`, `BETWEEN`, `MIN` and `MAX` go by a sort key in the collation of their columns. The groups of characters that
`utf8mb4_general_ci` takes for one were read off a server's answers to `WEIGHT_STRING()`. Keys are still stored as bytes, so one that would need more is refused, now also if the clause is its database's.

**Test.** `sql::oracle::collations::text_compares_by_its_collation_as_in_mariadb` sends the same statements to both, and holds the order of every character up to U+10040 against MariaDB's.

A tester of this fix found that a table lost its database's collation, 29 times in 30, if it was made while another session's `CREATE DATABASE` was on its way through the log. The statement had read an older catalog than the one that took it.
It now gets 1049, or 1050 beside a `DROP TABLE`, as if it had come first. `a_table_is_not_made_with_the_collations_of_an_older_catalog` shows that.

**Cost.** Three added fields, at format level 3. In a database with `CHARSET=utf8mb4`, a new table with a key of text gets 1235 unless it says `COLLATE=utf8mb4_nopad_bin`. So does a comparison of columns of two collations,
or of bytes that are not UTF-8 with a column that ignores case. Such a column's value is copied for each comparison. Speed was not measured.

**A limit.** The log and the catalog have nothing of the clauses of tables and databases from below level 3, so no fix is possible for those. They go on comparing bytes on every member. [No store serves below level 3 any more](../no-service-below-level-3.md),
so no new one can arise. `older_folders::recorded::a_row_store_table_from_below_level_3_goes_on_comparing_bytes_and_a_new_one_has_its_collation` shows both, and fails on the new table with 0f3f3aec.
The order of a `CHAR` key in `utf8mb4_bin` was [mended later](padded-key-is-ordered-as-bytes.md).

**An attempt that failed** logged the collation below level 3 too, in fields that an earlier build passes over. One member of three ran it as the primary, beside two of da5c29de, and made a table with `CHARSET=utf8mb4`.
`WHERE v = 'A'` then found `'a'` on that member alone, and `synod verify` said that the stores differ. The other two still missed the row once they were upgraded and the upgrade was finished, since they had stored
their catalogs without the clause. Members that disagree are worse than the bug, so it was undone. However the clause is carried, da5c29de compares bytes, and the others must answer as it does.
To refuse the clause until then would fail the usual `CREATE TABLE` of a dump or a migration. Make such a table anew after the upgrade, and copy its rows.
