# An ID from before a CALL read `committed` for a failed payment

**How it showed.** On MariaDB, a procedure rolled its payment back, and its handler noted the failure. The ID that the client had taken for the payment read `committed`.
After a failed `EXECUTE IMMEDIATE` in a procedure it read `aborted` instead, though the call went on to commit.

**Cause.** The ID went to the call's first commit, since `aborted` would be false of a handler that tries again. A note and a second try look the same from outside.

**Fix.** The ID belongs to the first transaction of the call that changes a row, fails or is rolled back. If that ends without a commit, every later commit of the call
is refused before it is logged, and the program is stopped. So is the client's commit of what the call has left open.

The first attempt gave 1235 after a deadlock too, which an older test showed to fail a procedure that tries again. It also counted nested statements, and the server reports their beginnings unevenly.

**Test.** `mariadb::id_owners::a_call_commits_nothing_once_the_transaction_of_its_id_has_failed`. Three cases of older tests expected `committed` for such a call, and now expect 1235 and `aborted`.

**Cost.** With an ID from outside a transaction, a procedure can no longer try again or note a failure. It gets 1235, and works
without an ID. After a deadlock or the like it gets 1213, so the client tries again in its place. A status of its own for such IDs would refuse nothing, but needs a change to the log's outcomes, and was not tried. Speed was not measured.

**Attack.** The refusal also hit procedures in which nothing had failed: those that began with an `INSERT IGNORE` of a key that was there, a `DELETE` of nothing, or a row of a temporary table.
Such a write now counts as a read, and the test has those cases. A procedure that declines with neither an error nor a `ROLLBACK`, and notes that, so reads `committed`, as it did after a `SELECT`.
Triggers, sequences, `ROLLBACK TO` and functions that fail in a `SET` or an `IF` showed nothing wrong.

A lookup right behind the refusal closed the caller's session, 8 times in 4,000, since the ID was let go only after the answer had left. That also failed
`a_procedure_that_tries_again_after_a_refused_commit_keeps_its_id` once. It is now let go first: `mariadb::id_owners::a_lookup_right_after_a_refused_call_leaves_its_session_open`.
