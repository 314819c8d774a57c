# A read was stale after a failed request of writes

**How it showed.** A commit was chosen and seen on a replica, while the primary's own commits were held. A request from `BEGIN` to `COMMIT` then failed with 1062, and its client went on.
At `SERIALIZABLE` with `innodb_snapshot_isolation`, `HANDLER ... READ` lacked that commit, and a `SELECT` got 1020. At `REPEATABLE READ` it did not show, with or without that setting.
Who found it was not recorded.

**Cause.** Such a request asks the majority only at its end, and at that level InnoDB takes the snapshot at the first statement of any kind.

**Fix.** Only a request at `REPEATABLE READ` puts the question off.

**Test.** `mariadb::reads::freshness::a_transaction_that_outlasts_a_failed_request_of_writes_sees_what_was_committed_before_it`.

**Cost.** At `SERIALIZABLE` such a request takes one more round. That was not measured.
