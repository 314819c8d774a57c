# In a pool with autocommit off, two payments shared an ID

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** A client took an ID and gave up before its first table. The pool's next user got the same ID and paid, so the first payment read `committed`.

**Cause.** Connector/J sends no `ROLLBACK` unless the last answer has shown an open transaction.

**Fix.** On MariaDB and the row store, answers show one while autocommit is off and the session holds an ID.

**Cost.** One more request for such a `rollback()`. A `commit()` between the question and the payment now spends the ID with that driver too.

**Tests.** `tests/fixed-bugs/manual-pool-shares-an-id.py`. It now uses the real driver. It had imitated that with PyMySQL, which does not keep the flags of a result's end.
