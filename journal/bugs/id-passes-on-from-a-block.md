# An ID passes on from a block that declines (open)

A tester of [the fixes for IDs](id-before-a-begin-says-aborted.md) found it.

**How it shows.** On MariaDB with autocommit on, a client takes an ID and sends a `BEGIN NOT ATOMIC` block that runs no write, as when an `IF` declines the payment. After the session's next write the ID reads `committed`.
The same as a `CALL` reads `aborted`, and so does a block whose write matches no row. [The documents](../../docs/lost-answers.md#one-id-one-attempt) do not name blocks, but a client would take that for its payment.

**Cause.** It was not traced. Such a block seems to count as a read, which spends no ID. No fix has been tried.

**Test.** `mariadb::id_owners::an_id_does_not_pass_on_from_a_block_that_runs_no_write`, which is expected to fail.
