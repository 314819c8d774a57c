# A procedure's handler hid an abort, and half a payment committed

**Found by** an independent test of the fixes for transaction IDs.

**Problem.** A schema change aborted a payment inside a procedure that ignores errors. Every answer was OK, and the credit committed alone.

**Cause.** [The rule that nothing more commits](schema-change-splits-a-payment.md) began only with a request that failed.

**Fix.** It begins with the abort itself. A program's own `ROLLBACK`, `COMMIT` or `START TRANSACTION` ends it too. So does the failure of a request whose program had begun the transaction, since its client knows of none.

**Cost.** A procedure that handles the abort of its own transaction, and returns without a `ROLLBACK`, now [fails](commit-behind-a-handled-abort-says-ok.md).

**Tests.** `tests/fixed-bugs/handler-hides-a-schema-changes-abort.py`.
