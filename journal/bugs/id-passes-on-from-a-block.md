# An ID passed on from a block that declined

A tester of [the fixes for IDs](id-before-a-begin-says-aborted.md) found it.

**How it showed.** On MariaDB with autocommit on, a client took an ID and sent a `BEGIN NOT ATOMIC` block that ran no write, as when an `IF` declines the payment. After the session's next write the ID read `committed`.
So it did after a bare `IF` or `WHILE`, and after a block that ended in a `SIGNAL`.

**Cause.** A `CALL` spends an ID that it has not asked for. The server has another kind of statement for a block, which passed for a read.

**Fix.** A block counts as a `CALL`, so the ID does not pass on.

A tester of this fix found that the ID then read `aborted` for a payment that was made, if the block was only a check before it, as in `IF ... THEN SIGNAL ...; END IF; BEGIN; ...; COMMIT`.
That had rightly read `committed`, and the client would now have paid twice. The server cannot tell a check from a payment that declines. So after a block that succeeds and runs no write,
the ID reads `unclear` once the session commits. It reads `aborted` if it is looked up before that, or the client asks for another.

**Test.** `mariadb::session::id_owners::an_id_does_not_pass_on_from_a_block_that_runs_no_write`.

**Cost.** A client that sends a block between taking an ID and its payment must ask again, or gets `unclear`. Until `synod finish-upgrade` that payment gets 1235 instead.
