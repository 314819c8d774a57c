# A read's position was that of its transaction's start, at READ COMMITTED

**How it showed.** A tester of the clients found it, on MariaDB. After `START TRANSACTION WITH CONSISTENT SNAPSHOT` at `READ COMMITTED`, the first read had rows that were newer than its `synod_position()`.

**Cause.** Synod noted the position of that start, although each statement takes its own snapshot at that level.

**Fix.** Below `REPEATABLE READ` the start's position is forgotten at once.

**Test.** `mariadb::reads::freshness::a_first_read_at_read_committed_has_its_own_position_after_a_consistent_start`.

**Cost.** None is known.
