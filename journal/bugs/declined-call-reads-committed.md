# A procedure that declined its payment after a read, and noted that, read `committed`

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** With autocommit, a procedure read a balance, declined, and inserted a note. Its client took `committed` for the payment.

**Cause.** A program's transaction that had only read left the ID to the next.

**Fix.** Once such a transaction has used a table and is over, a later commit of the call makes the ID `unclear`. Making it doubtful for good was tried first, and also spoiled an ID that the call had fetched for its client's next payment.

**Cost.** A procedure that reads and then pays, in two transactions, reads `unclear` too. Inside its client's transaction, or with the read inside its own, it still gets a definite answer. `committed` still does not say which branch one transaction took.

**Tests.** `tests/fixed-bugs/declined-call-reads-committed.py`. Four cases in `id_owners.rs` that read and then pay now demand `unclear`, and two new ones demand `committed` for a read inside the transaction.
