# A read with an alias, and then a renamed column, stopped all writes

A `SELECT ... FROM orders o` was the first to open a table on the replicas. `RENAME COLUMN` of a `JSON` column then failed there alone. An open table
has its own copy of each expression, which keeps the alias, and the server lends that table to the next statement. The SQL fuzzer met it first, and a reviewer of schema changes traced it at da5c29de.

**A schema change now reads nothing from a cache.** While it runs, the server's cache of open tables is emptied and has no room, on every member.
Emptying it once would lose a race with a reader. Under `LOCK TABLES`, the session's own tables are opened anew first.

Tests, in `mariadb::schema::caches`: `a_schema_change_is_the_same_whoever_has_opened_its_table`, `a_reader_beside_a_schema_change_leaves_it_no_table` and
`a_schema_change_opens_anew_what_its_session_has_locked`. Cost: during a schema change each read opens its tables, and after it each table is opened
once more. That was not measured. The library relies on five more places in the server's classes, which it tries out. An attempt that failed:
`close_thread_tables` does not open locked tables again in this release.

For caches that only a restart empties, a replica on which a change of a table fails without effect restarts, and tries it once more. If it fails
again, that is a difference as before. Test: `a_change_that_fails_without_effect_on_a_replica_is_tried_again_after_a_restart`. Cost: a real difference
of that kind is reported one restart later.

An attack changed tables under `LOCK TABLES` with partitions, views, aliases, triggers, temporary tables and open transactions, and found nothing.
