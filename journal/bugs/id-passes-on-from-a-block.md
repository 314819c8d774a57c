# An ID passed on from a block that declined

A tester of [the fixes for IDs](id-before-a-begin-says-aborted.md) found it.

**How it showed.** On MariaDB with autocommit on, a client took an ID and sent a `BEGIN NOT ATOMIC` block that ran no write, as when an `IF` declines the payment. After the session's next write the ID read `committed`.
So it did after a bare `IF` or `WHILE`, and after a block that ended in a `SIGNAL`.

**Cause.** A `CALL` spends an ID that it has not asked for. The server has another kind of statement for a block, which passed for a read.

**Fix.** A block counts as a `CALL`, so that ID reads `aborted`.

**Test.** `mariadb::id_owners::an_id_does_not_pass_on_from_a_block_that_runs_no_write`.

**Cost.** A client that sends a block between taking an ID and its payment must ask again, as after a `CALL`: the first ID reads `aborted` whatever it pays later.
