# A payment that stored its ID through a variable read `aborted`

**Found by** an independent test of clients.

**Problem.** After a `CALL` that only checks, `SET @id = synod_txn_id()` drew a new ID that the client never saw.

**Cause.** As for [asking again](asking-again-makes-a-payment-read-aborted.md).

**Fix.** The same: the old ID is made `unclear`.

**Cost.** None beyond that.

**Tests.** `tests/fixed-bugs/id-in-a-variable-makes-a-payment-read-aborted.py`.
