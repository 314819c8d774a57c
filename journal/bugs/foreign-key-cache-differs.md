# InnoDB's cache of a foreign key differed between members

A copy that dropped a key's index, or an `OPTIMIZE` of a child whose key did not fit, left InnoDB's cache otherwise than a restart would. An `INSERT` then stopped all writes.
The rule against copies asked that very cache whether a key fits. A reviewer of schema changes found it at da5c29de.

[No statement leaves an unfit key now](unfit-key-wakes-at-a-restart.md), and that includes dropping its index. While a table has one from an earlier build, it is not altered, optimized or truncated.

Tests: `mariadb::rules::foreign_keys::no_statement_leaves_a_key_that_does_not_fit` and `a_table_with_an_inherited_unfit_key_is_not_rebuilt_until_that_is_dropped`.

Cost: those refusals. An inherited key can still be dead on one member and enforced on another until it is dropped, so [the writes that meet it are refused](inherited-unfit-key-wakes-at-a-restart.md). `synod check` goes by the cache of the server that it asks.
