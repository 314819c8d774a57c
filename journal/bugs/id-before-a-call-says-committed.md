# An ID from before a CALL read `committed` for a failed payment

**How it showed.** On MariaDB, a procedure rolled its payment back, and its handler noted the failure. The ID that the client had taken for the payment read `committed`.
Reviewers showed it at da5c29de. At 0f3f3aec it was left for a handler that repeated its failed writes and then declined.

**Cause.** The ID first went to the call's first commit, since `aborted` would be false of a handler that tries again. Later it went to any commit that looked like a second try.

**Fix.** An ID speaks for exactly one transaction: the first of the call that changes a row, fails or is rolled back. If that ends without a commit, the call's next commit goes into the log under the ID's *sequel*,
which is its number with bit 62 set. A log node that finds the sequel calls the ID `unclear`, and it calls no ID `aborted` before it has ruled that out. So the answer lasts and travels as every outcome does.

**Why nothing narrower is right.** The outside check's procedure appends to list `a`, signals, rolls back, and appends to `a` and `b`. That is a second try. Another application could run the same text on the same rows,
with `a` as its attempts and `b` as its refusals. The server sees no difference, so both get the same answer. `committed` is false for the one that declines, and `aborted` for the one that pays. Only `unclear` is true of both.

## What was tried before

| attempt | what happened |
|---|---|
| Refuse every later commit of the call, with 1235 or 1213 | It broke procedures that try again in a handler, which had worked |
| Call a transaction a second try if it repeats every failed write, with the same text and values (`tries.rs`, from ddb8c4fb) | Ten of eleven handlers that declined read `committed`. Most wrote an audit row again |
| Also demand a retryable error at a write or a commit, or else more writes, all to one table (569cdf64) | A handler that counts its attempts and then declines still read `committed` |
| Refuse the commit with 1213 if a schema change had aborted the first try at a read (e8563544) | It cost a payment that had succeeded, only to spare the client an `unclear`. It was needed in 1 of 954 calls beside schema changes |
| Call every later transaction `unclear` | It was right, and was undone once because the outside check demanded `committed` for a second try |

The wrong guess was that the check's demand was a promise worth keeping. A client that reads `committed` ships the goods, while one that reads `unclear` only has to look at its own rows.
So that promise is withdrawn, and the guessing and both refusals are deleted.

**A lookup right behind a failed call** closed the caller's session, since the ID was let go only after the answer had left. That had been fixed for the refusals alone, which showed when their test was rewritten with a call
that fails by itself. With autocommit on, the ID is now let go before the answer whenever its transaction has failed.

**Tests.** In `mariadb::session::id_owners`: `a_handler_that_repeats_its_update_and_then_declines_has_not_paid`, which reads `committed` without the fix, `no_later_transaction_commits_under_the_id_of_a_calls_failed_one`
and `a_lookup_right_after_a_refused_call_leaves_its_session_open`. The outside check demands `unclear` and the sequel for a call whose first transaction failed, and accepts them for no other.

**Cost.** A procedure that retries after a deadlock leaves its caller's ID `unclear`, so such a call is settled by key. A sequel's ID shows in `synod tail`, with 19 digits. A lookup of an ID that is not committed looks twice.

**What an ID cannot tell.** A write that succeeds and changes no lasting row counts as a read. So if a procedure declines with neither an error nor a `ROLLBACK`, and notes that, the note is its first transaction, and the ID reads `committed`.
An ID from before a `BEGIN` had [a gap of its own](id-before-a-begin-says-aborted.md).

**Attack.** 3,832 random calls paid, failed in one of seven ways, and rolled back in a handler. The handler then ran up to four statements, such as notes, `COMMIT AND CHAIN`, a change of `autocommit` or a request for an ID, and some failed again.
The ID was taken before or after a `BEGIN` or `SET autocommit = 0`, and was looked up before or after the client's own `COMMIT` or `ROLLBACK`. It read `unclear` for each of the 988 that had committed a note, and `aborted` for all others.

The outside check [was looser than its rule](../fault-test-changes.md#a-calls-second-try-reads-unclear) in two places. Its `doctor.py` had also missed "commits without an answer" once. That case removed the record's faults, but not
the waits for the cluster after them, which excuse a lost answer too. In one short record 493 of 857 commits lay near such a wait. The case now removes both.
