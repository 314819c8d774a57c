# An ID from before a CALL read `committed` for a failed payment

**How it showed.** On MariaDB, a procedure rolled its payment back, and its handler noted the failure. The ID that the client had taken for the payment read `committed`.
After a failed `EXECUTE IMMEDIATE` in a procedure it read `aborted` instead, though the call went on to commit.
It was known before, and reviewers of the promises and of transactions showed it at da5c29de.

**Cause.** The ID went to the call's first commit, since `aborted` would be false of a handler that tries again.

**Fix.** The ID belongs to the first transaction of the call that changes a row, fails or is rolled back. If that ends without a commit, the call's next commit gets the ID only if it is a second try:
it has run every write of the failed transactions again, with the same text and values, and nothing in it has failed (`tries.rs`). Any other commit goes into the log under the ID's *sequel*, which is its number with
bit 62 set. A log node that finds the sequel calls the ID `unclear`, and it calls no ID `aborted` before it has ruled that out. So the answer lasts and travels as every outcome does.

**Attack, on second tries.** Ten of eleven handlers that declined read `committed`. Most wrote an audit row again after a `SIGNAL`, or after a lock wait at a read. One repeated a failed `UPDATE` with another amount in a temporary table.
Repeating the writes is now enough only after an error that asks for another try, at a write or a `COMMIT`. A write that failed in another way has no second try. After a `SIGNAL`, a `ROLLBACK` or a failed read,
the second try must go further, in a call that only updates one table. The test is `a_handler_that_writes_its_audit_row_again_has_not_paid`.

**An abort between two statements.** A schema change can abort the first try where no statement fails, and a true second try then read `unclear`. That failed
`a_procedure_that_tries_again_after_a_refused_commit_keeps_its_id` now and then, and showed in 1 of 954 calls beside schema changes. Such a try may have written nothing yet, so nothing can tell its successor from a note.
That commit now gets 1213, and the ID reads `aborted`. The same goes for an abort at a read, which is what `an_abort_at_a_read_fails_the_call_and_leaves_its_id_clear` plays. It costs that call, and any note that its handler would have made.

**Still open.** A handler that does just that, and then declines, reads `committed`. It differs from a second try only in the meaning of its rows. Calling all of those `unclear` would break the promises' check, whose
procedure updates a row, signals, and then pays. `a_handler_that_repeats_its_update_and_then_declines_has_not_paid` is expected to fail. A procedure that declines with neither an error nor a `ROLLBACK`, and notes that, reads `committed` too.

No narrower rule can be right. The check's procedure appends to list `a`, signals, rolls back, and appends to `a` and `b`. Another application could run the same text on the same rows, with `a` as its attempts and `b` as its refusals,
and the server would see no difference. So a build was made in which every later transaction reads `unclear`. It passed that test, but `tests/outside` then found B15, D22, D23 and D25 broken, and it was undone:
it took the answer from every procedure that retries after a deadlock, and D25 promises of `committed` only that the call has committed something.

That leaves no small fix. The answer can depend only on what the server sees, and that is the same for both applications, so one of them gets the other's. `committed` is false for the one that declines, and `aborted` for the one that pays.
`unclear` is the build that was undone, and a refusal is the first fix below. A rule that tells this test's procedure from the check's, as by the columns that it sets, would pass both and leave the bug. Only the procedure could say which it means, and that would be a new interface.

**Attempts that failed.** The first fix refused every later commit of the call, with 1235, or 1213 after a deadlock. That broke procedures that try again in a handler, which had worked. It remains only
below format level 3, where an older log node would call the ID `aborted`, and there it spares second tries. An earlier form also counted nested statements, and the server reports their beginnings unevenly.

**Tests.** In `mariadb::id_owners`: `only_a_second_try_commits_under_the_id_of_a_calls_failed_transaction`, `a_procedure_may_try_again_under_its_callers_id` and
`a_try_after_a_deadlock_and_a_note_keep_their_outcomes_on_every_member_and_through_a_crash`. In the storage's tests: `a_sequel_expires_with_its_original_and_takes_no_later_id_with_it`.

**Cost.** A new outcome, at format level 3, which a `synod txn` of da5c29de cannot read. A second try reads `unclear` if its values have changed, if a write has an `@` or a `?`, if the first try failed before any write, and mostly if it failed at a read or was given up.
A sequel's ID shows in `synod tail`, with 19 digits. A lookup of an ID that is not committed looks twice. Speed was not measured.

**Attack, on the first fix.** It also hit procedures in which nothing had failed: those that began with an `INSERT IGNORE` of a key that was there, a `DELETE` of nothing, or a row of a temporary table.
Such a write now counts as a read, and the test has those cases. Triggers, sequences, `ROLLBACK TO` and functions that fail in a `SET` or an `IF` showed nothing wrong.

A lookup right behind the refusal closed the caller's session, 8 times in 4,000, since the ID was let go only after the answer had left. That also failed
`a_procedure_that_tries_again_after_a_refused_commit_keeps_its_id` once. It is now let go first: `mariadb::id_owners::a_lookup_right_after_a_refused_call_leaves_its_session_open`.

**Attack, on the abort between two statements.** 25 calls were aborted at a read or a pause, with handlers that try again, make a note, swallow the refusal in a loop, change the schema, step a sequence or ask for an ID,
after an earlier commit, in a batch, and left open for the client. None looped, none got 1213 for what it had committed, and later calls of the session were unharmed. Fifteen calls that met only a deadlock, a lock wait
or another error were not refused. In 2,383 calls beside schema changes, no ID contradicted the rows. One older gap showed, which da5c29de has too: if an ID is asked for *before* a `BEGIN`, and the call after that rolls back
and pays again, the ID reads `aborted`. It counted as one from inside a transaction.
That [is fixed too](id-before-a-begin-says-aborted.md).
