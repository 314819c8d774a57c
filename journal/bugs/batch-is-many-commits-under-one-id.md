# A statement that had committed said that it had done nothing

**How it showed.** On MariaDB with autocommit on, a batch of a prepared `UPDATE` ended in 4025 with two of its three rows committed. And in `mariadb::commit::failing_disks`,
a `COMMIT` that was in the log ended in error 3, since a write to the file of its row changes had failed. A reviewer of transactions found it at da5c29de.

**Cause.** The server commits such a batch row by row. Only the errors that speak for a whole request were turned into 1180 after a commit.

**Fix.** Any error of a statement that has committed its own work becomes 1180, with the ID. So does the error of a file, in any request that has committed. Where the error cannot
be replaced, as when a trigger raises it, the connection is closed. A `CALL` and a schema change keep their errors, since what they commit on the way is other work.

**Tests.** `mariadb::session::id_owners::a_batch_that_has_committed_some_of_its_rows_ends_in_1180`, and `mariadb::commit::failing_disks::a_primary_loses_no_commit_whichever_write_or_sync_fails`.

**Cost.** Such a batch's own error is only a number in the message. The batch is still many commits, and its ID speaks for the first.

**Attack.** Batches of `UPDATE` and `DELETE` under five triggers ended in OK, in 1180 or in a closed connection, and never in an error that denied a commit.
