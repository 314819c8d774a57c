# The rest of an aborted payment still committed

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** The credit committed alone if the aborted request held the `BEGIN`, if it was a block with an inner `BEGIN`, or if a `SET` read `@@autocommit`.

**Cause.** [The rule](schema-change-splits-a-payment.md) knew only transactions of earlier requests, and took too many texts for their end.

**Fix.** A transaction counts from the statement that begins it. Only a bare `BEGIN` and an assignment to `autocommit` end it. A failed request's text counts only for ends that have not run, and not if it goes on to work in a new transaction. Rows that are still open at such an end cannot commit.

**Cost.** Each request with a semicolon is split into words once more. That was not measured.

**Tests.** `tests/fixed-bugs/rest-of-an-aborted-payment-still-commits.py`.
