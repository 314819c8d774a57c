# Connector/J sent no end of an aborted transaction

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** After a schema change's 1213 and a query of no table, `commit()` succeeded without the payment, and `rollback()` left the next payment to fail. The second came with [an earlier fix](schema-change-splits-a-payment.md).

**Cause.** That query's answer said that no transaction was open, so the driver sent nothing.

**Fix.** Until the client ends the transaction, each OK and each end of a result has that flag. The server's own state is left alone, so `@@in_transaction` can be 0 meanwhile.

**Cost.** Two more of the server's methods are wrapped. That was not measured.

**Tests.** `tests/fixed-bugs/driver-skips-the-end-of-an-aborted-transaction.py`.
