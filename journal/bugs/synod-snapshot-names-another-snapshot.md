# `synod_snapshot()` gave a position that the transaction's reads did not have

**How it showed.** A tester of the clients found that at `READ COMMITTED` and `SERIALIZABLE` the next read showed later rows. While mending that, the developer found
that after an earlier read at `REPEATABLE READ` it gave the member's position, and the transaction went on with its older snapshot.

**Cause.** The function asked InnoDB for a snapshot, and took for granted that this was new and would last.

**Fix.** It gives the position of the snapshot that the transaction already has, if any. At any level but `REPEATABLE READ` there is no true answer, so it gives 1235 and names that level.

**Test.** `synod_snapshot_gives_only_a_position_that_later_reads_will_have` in `mariadb/reads/freshness.rs`.

**Cost.** That refusal. It also meets `START TRANSACTION WITH CONSISTENT SNAPSHOT` on the binlog's port at those levels. `mariadb-dump` sets `REPEATABLE READ` first.
