# A client's character set got into a definition on one member

After `SET NAMES utf8`, any `ALTER` of a table with an expression such as `CONCAT(DATE_FORMAT(d, '%M'), c)` stopped all writes. So did a `latin1`
client's `INSERT` or `SELECT` before it. Without an `ALTER`, the comparison had that member rebuilt. The server adds a `CONVERT` to the expression in
its open table, keeps that table for others, and prints the definition from it. Reviewers of schema changes and of transactions found it at da5c29de.

Schema changes now [open their tables anew](read-with-alias-stops-rename.md), under the character set that is logged. The comparison does the same for
each table that has an expression. An `ALTER` may still store a `CONVERT`, as on a stock server, but it does so on every member.

Tests, in `mariadb::schema::caches`: `a_schema_change_is_the_same_whoever_has_opened_its_table` and
`the_comparison_sees_no_clients_character_set_in_a_definition`. Cost: where tables have expressions, the cache is also off while the comparison reads
their definitions. That was not measured.
