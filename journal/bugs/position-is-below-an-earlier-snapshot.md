# A position lay below the snapshot that an earlier statement took

**How it showed.** On MariaDB, after `BEGIN` and a read, `synod_position()` could be below the rows that were read. As the minimum for a read elsewhere, it could give older rows.
Who found it was not recorded.

**Cause.** Only a `SELECT` that named the function took its snapshot between two commits. Any other could overlap one, and noted the position before it.

**Fix.** Every snapshot in a client's transaction is taken between two commits. No reader waits for a commit that is a second old: it then takes its snapshot as before, and the
function gives 1205 for that snapshot. So a stuck disk stops no read, and the wait cannot be part of a lasting deadlock.

**Tests.** `mariadb::reads::freshness::a_later_statement_reports_the_position_of_its_transactions_snapshot`, and `snapshots::tests::a_stuck_commit_keeps_no_reader_waiting`.

**Cost.** Each statement that reads in a transaction waits for the commit that is under way, and the next commit waits for that read's snapshot. Such snapshots are taken one at a time.
On a very busy machine, 32 sessions on one member made 4,900 to 8,700 short transactions a second before, and 5,000 to 6,900 after, in six runs each. It was not measured on a quiet one.

**Attack.** At `SERIALIZABLE` with `innodb_snapshot_isolation`, 115 of 9,254 lone reads got a position beyond their rows. InnoDB takes that snapshot with the table's lock, and the position was noted later.
It is now noted there: `mariadb::reads::freshness::a_snapshot_that_is_taken_with_the_tables_locks_has_no_later_position`. The tests of exact positions now ask again after the documented 1205, which a stalled machine can cause.

A lone statement that did not name the function [was mended later](position-through-a-view-is-below-its-rows.md).
