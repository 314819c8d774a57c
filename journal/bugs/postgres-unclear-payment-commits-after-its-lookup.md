# A payment committed after its lookup had said `unclear`

**Found by** an independent test of clients.

**Problem.** After a volatile check, a payment stored `synod_txn_id()`. Its `COMMIT` was delayed, the lookup said `unclear`, and the client found no row and paid again.

**Cause.** Storing the ID made the old one `unclear` and drew another, which no client knew. So no lookup could abort the transaction.

**Fix.** A write that asks gets the old ID, and commits under its sequel. Until then a lookup fences it. A transaction with `dblink` or a foreign table, and one whose client has asked for a new ID, were [mended later](postgres-replaced-id-aborts-nothing.md).

**Cost.** After a declined payment, a pool's next user who gets its ID only by `RETURNING` read `unclear`, until [that was mended too](postgres-returned-id-is-a-former-attempts.md).

**Tests.** `tests/fixed-bugs/postgres-unclear-payment-commits-after-its-lookup.py`.
