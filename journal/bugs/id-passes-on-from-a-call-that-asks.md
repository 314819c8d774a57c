# An ID passed on from a call that rolled back and asked for an ID

A tester of [the fixes for IDs](id-before-a-begin-says-aborted.md) found it.

**How it showed.** On MariaDB with autocommit on, a client took an ID and called a procedure, which started a transaction, paid, rolled back and asked for an ID. It got the client's.
After the session's next write that ID read `committed`, though nothing was paid. A block did the same, and so did a handler that asked after a failed write.

**Cause.** To ask made the ID that of the next transaction. Only inside a client's transaction, or with autocommit off, was it remembered that its own had ended.

**Fix.** That is remembered whenever a program asks for an ID whose transaction has failed or been rolled back. The client may hold it for either payment, so it reads `unclear` after the next commit.
It reads `aborted` if the client first asks for an ID itself, or gets an error that means "no". A new ID for the procedure would not do: the old one would read `aborted` though the call might still pay.

**Test.** `mariadb::session::id_owners::an_id_does_not_pass_on_from_a_call_that_rolls_back_and_asks_for_an_id`.

**Cost.** A client that takes its next ID from such a procedure gets `unclear` for that next payment. Until `synod finish-upgrade` that commit gets 1235 or 1213 instead, once.
