# On PostgreSQL, a snapshot lost rows after a schema change

**Found by** independent tests that looked for [MariaDB's bug](snapshot-loses-rows-after-a-change.md) on PostgreSQL.

**Problem.** After `TRUNCATE` or `ALTER TABLE ... TYPE`, an older snapshot showed the table as empty, and still named its position. On a replica, it also missed rows after `CREATE INDEX`, `REINDEX` or `VACUUM FULL`.

**Cause.** The server finds a table's file, partitions and indexes in the newest catalogs, whatever the snapshot. A rewrite keeps no earlier versions. A new index keeps those that the primary's snapshots need, and no record tells a standby that it has left others out.

**Fix.** Before a query or a `COPY` reads a table, `ffi/replaced` asks whether the snapshot shows the newest catalog rows of that table, of its schema and, on a standby, of its indexes. If not, it reads those rows from the snapshot.
Another file, another holder of the name, or an index that was not valid then gives 40001. Above `READ COMMITTED`, so do other partitions, unless they are only new ones. A grant or a new column refuses nobody, and neither does a transaction's own change.

| Option | Why not |
|---|---|
| `hot_standby_feedback` | Replicas have no connection to the primary's server, and it does nothing about a rewrite |
| Check only tables whose cache entries were invalidated | An imported snapshot is older than its session's invalidations, and a new index is visible just before its own |

**A failed attempt.** The first version also checked `READ COMMITTED` on the primary. An independent test showed that a payment with a `STABLE` function then got 40001 behind `CLUSTER` or `REFRESH`, and such clients do not retry (`postgres-upkeep-fails-a-read-committed-statement`).
That level is now left as on a stock server, so a statement that takes its snapshot before its lock can still miss rows. So can a snapshot across some migrations. Both are known issues.

**Cost.** Two lookups in the catalog cache for each table of a statement, and on a replica two more for each index. Above `READ COMMITTED`, each statement on a partitioned table lists its partitions twice. None of this was measured.
The catalogs do not tell `VACUUM FULL` and `CLUSTER` from a rewrite, so these give 40001 on the primary too, where a stock server answers rightly. A replica's snapshot is refused even if its plan would not use the new index.

**Tests.** `postgres-snapshot-is-empty-after-a-rewrite`, `postgres-replicas-snapshot-loses-rows-by-a-new-index` and `postgres-snapshot-outlives-a-change-of-its-table` in `tests/fixed-bugs`.
