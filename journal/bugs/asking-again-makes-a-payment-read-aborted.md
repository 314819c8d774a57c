# On MariaDB a payment read `aborted` after its client had asked for the ID again

**Found by** an independent test of transaction IDs.

**Problem.** A client saved an ID, sent a `CALL` that only checks, asked again, and paid. The saved ID read `aborted`.

**Cause.** The second question replaced the doubtful ID, and nothing was logged under the old one.

**Fix.** As [on PostgreSQL](postgres-asking-again-makes-a-payment-read-aborted.md), that question first logs a transaction without rows under the old ID's sequel, so it reads `unclear`. Nobody waits for it, since the payment comes later in the log. Handing out the old ID again was weighed and dropped: a pool's next payment would have no definite answer. After a statement that has failed, a `BEGIN`, a `COMMIT` or a `ROLLBACK`, the old ID still reads `aborted`.

**Cost.** A call that declines before it locks a table for writing reads `unclear` once its connection is asked for the next ID. The record goes through an applier, so commits behind it wait for a round of the log. That was not measured.

**Tests.** `tests/fixed-bugs/asking-again-makes-a-payment-read-aborted.py`.
