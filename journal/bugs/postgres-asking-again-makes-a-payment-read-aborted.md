# A payment read `aborted` after its client had fetched a UUID

**Found by** an independent test of [the fix](postgres-declining-function-reads-committed.md) that brought it in, so no release had it.

**Problem.** A client took an ID, called `uuid_generate_v4()`, asked for its ID again, and paid. The ID that it had saved read `aborted`.

**Cause.** Every volatile function counted as a payment that had come to nothing.

**Fix.** Such a call only makes the ID doubtful, and a doubtful ID is made `unclear` before it is replaced. Taking the earlier fix back would have had declined payments read `committed` again.

At first the doubt was cast as the function was called. Its second reader showed that this missed an ID drawn later in the same query, and a spent one that was handed out there. It is now cast as the transaction ends, and as such an ID is handed out.

**Cost.** A payment that a function declines before any write, outside `BEGIN`, reads `unclear` once its connection is asked for the next ID. That question then waits for a round of the log.

**Tests.** `tests/fixed-bugs/postgres-asking-again-makes-a-payment-read-aborted.py`, and the two `postgres-id-beside-*.py`.
