# A payment passed its lookup after a check had used a temporary table

**Found by** an independent test of clients.

**Problem.** The lookup said `unclear` and left the payment open, so it was made twice.

**Cause.** The check committed under the ID's sequel, and the session then held no ID.

**Fix.** The ID [stays open to a fence](postgres-replaced-id-aborts-nothing.md) after a commit that may be only a step.

**Cost.** Each such commit waits for the log before it releases its locks.

**Tests.** `tests/fixed-bugs/postgres-scratch-write-lets-a-payment-pass-its-lookup.py`.
