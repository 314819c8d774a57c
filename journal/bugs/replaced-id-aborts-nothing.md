# On MariaDB a payment committed after its first ID had read `unclear`

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** A client saved an ID, sent a check, asked again and paid. A lookup of the saved ID said `unclear` and stopped nothing. The rows showed no payment, and it committed afterwards.

**Cause.** [The second question](asking-again-makes-a-payment-read-aborted.md) logged the old ID's sequel at once, and let that ID go.

**Fix.** The old ID stays reserved, tied to the new one. Its lookup stops the session as that of any doubtful ID does. Its sequel is logged only with the new ID's commit, in the same batch. If the new ID is spent, both read `aborted`.

**Cost.** Until then, a lookup of the old ID can close the connection. A session keeps 64 such IDs, and an older one is made `unclear` at once, as before.

**Tests.** `tests/fixed-bugs/replaced-id-aborts-nothing.py`.
