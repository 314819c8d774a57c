# A payment by a function in a procedure's `SET` or `IF` read `unclear`

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** The function read a balance and debited it, which is one transaction.

**Cause.** [An earlier fix](declined-call-reads-committed.md) took a transaction for over if wsrep had none running. In a `SET` or an `IF`, wsrep has none before the first write.

**Fix.** InnoDB [says when it is over](declined-call-in-its-own-transaction-reads-committed.md).

**Cost.** None.

**Tests.** `tests/fixed-bugs/function-in-a-procedures-set-reads-unclear.py`.
