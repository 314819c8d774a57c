# On the row store, a session that was just made read-only could write

**Found by** an independent test of the operator's tools.

**Problem.** After an unused `SET TRANSACTION READ WRITE`, `SET SESSION TRANSACTION READ ONLY` did not hold for the next transaction. On MariaDB it does.

**Cause.** The session's setting did not clear that of the next transaction.

**Fix.** It does now, also when it is set as `tx_read_only` or `transaction_read_only`.

**Cost.** None.

**Test.** `tests/fixed-bugs/row-store-writes-in-a-read-only-session.py`.
