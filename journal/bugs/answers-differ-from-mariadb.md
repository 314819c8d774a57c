# The row store answered otherwise than MariaDB

**How it showed.** Thirty-one small cases differed from MariaDB 10.11. In the worst, a comment with a version changed which rows a `DELETE` took, and
`COALESCE(b + ?, b)` with a `NULL` parameter rounded a `BIGINT`. A reviewer of the journal found it at da5c29de.

**Cause.** Comments were run as by MySQL 8.0, and a `NULL` parameter made arithmetic floating-point. Each of the others had its own.

**Fix.** Twenty-nine now get MariaDB's answer, or 1235 or 1064.

The other two were keys that the store keeps apart and MariaDB takes for one, under `CHARSET=utf8mb4` or `COLLATE=utf8mb4_bin`. A new table with such a key now gets 1235, which names `utf8mb4_nopad_bin`.
That refuses a statement that da5c29de accepts. Tables that exist keep their rows, and their `CREATE TABLE IF NOT EXISTS` passes. No format changes, since the log has no such clause.

Other columns, and a database's clause, are [another bug](row-store-ignores-collations.md).

**Tests.** `like_mariadb`, among the row store's session tests.

**Cost.** [The reference](../../docs/using/row-store.md#differences-from-mariadb) lists the new refusals. An update with an unsigned parameter shares no hot row, and a statement that compares
two string constants is planned each time. Speed was not measured.

**Attack.** `mariadb-dump` failed against the row store before and after the change, with each of six sets of options, and its output's user variables were always refused. Its `/*M! */` settings now get 1235 too.
Collations in the keys would break another promise of the reference, that `'a'`, `'A'` and `'a '` all differ, and would make duplicates of keys that tables hold today.
