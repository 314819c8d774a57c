# A payment on another server committed after its lookup

**Found by** an independent test of the fixes to PostgreSQL's transaction IDs.

**Problem.** The lookup said `unclear` while the other server's commit waited for a lock. The client found no payment, and then it appeared.

**Cause.** In a block, a lookup could abort the transaction until the client's `COMMIT`. But a request of several statements is a block with no `COMMIT`, and `dblink` commits by itself.

**Fix.** From a foreign write or a call of `dblink` on, a lookup waits until the request ends. It may abort the block while the client is silent. Once a transaction has used `dblink`, each of its statements makes lookups wait, since the server tells of a function only as it sets an expression up.

**Cost.** Each such request in a block waits for the log, if the session has had an ID. In an open block that has used `dblink`, the session's own lookup says `pending`. Work that the other server goes on with after the request has ended, as after `dblink_send_query` or a cancel, is beyond a lookup's reach.

**Tests.** `tests/fixed-bugs/postgres-foreign-payment-commits-after-unclear.py`.
