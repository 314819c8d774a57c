# A retry was given the ID of the attempt that had been denied

**How it showed.** A tester of the fixes for spent IDs found it. A client asked for an ID, sent `BEGIN`, and got 1205 before it had changed a row. Its retry asked for an ID and sent `BEGIN`, with no `ROLLBACK`.
The payment committed and that ID read `aborted`, so a lost answer would have made it pay twice. That was so on MariaDB. On the row store it came with [the fix for declined payments](declined-payments-id-passes-on.md), for a plain read.

**Cause.** The denied transaction was still open, so the retry was given its ID. The `BEGIN` had no change to refuse. It ended that transaction, and so spent the ID.

**Fix.** On MariaDB, `synod_txn_id()` gets 1213 in a transaction that was denied, until that ends or returns to an earlier savepoint. The row store already refused it in a transaction that it had rolled back.
It now also rolls back one that has only read, if that has a `BEGIN` and an ID.

**Tests.** `a_retry_is_not_given_the_id_of_an_attempt_that_was_denied` in `mariadb/session/id_owners.rs`, and `a_retry_is_not_given_the_id_of_an_attempt_whose_read_was_denied` in the row store's `tests/session/ids.rs`.

**Cost.** Such a retry must send `ROLLBACK` or `BEGIN` before it asks. On the row store, that transaction can no longer repeat its read and go on.

After any other error the transaction is still open and the ID is still its own, as `lost-answers.md` says, so a `BEGIN` spends it.
