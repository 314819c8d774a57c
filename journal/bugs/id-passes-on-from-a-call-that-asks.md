# An ID passes on from a call that rolls back and asks for an ID (open)

A tester of [the fixes for IDs](id-before-a-begin-says-aborted.md) found it.

**How it shows.** On MariaDB with autocommit on, a client takes an ID and calls a procedure, which starts a transaction, pays, rolls back and asks for an ID. It gets the client's.
After the session's next write that ID reads `committed`, though nothing was paid. A `BEGIN NOT ATOMIC` block does the same. If the procedure does not ask, the ID reads `aborted`.

[The documents](../../docs/lost-answers.md#one-id-one-attempt) let a call that writes nothing give an ID for the next transaction. But after one that was rolled back, they allow `committed` only for a second try.

**Cause.** It was not traced. The ID seems to be kept as one that the call has given, and its rollback forgotten. No fix has been tried.

**Test.** `mariadb::id_owners::an_id_does_not_pass_on_from_a_call_that_rolls_back_and_asks_for_an_id`, which is expected to fail.
