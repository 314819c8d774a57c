# A procedure committed implicitly behind an abort that its own block had hidden

**Found by** an independent test of the fixes for aborts.

**Problem.** A block inside a procedure ignored the abort of a payment. The procedure went on to `SET autocommit = 1` or `START TRANSACTION`, and its `CALL` said OK.

**Cause.** [A program that hides an abort fails](commit-behind-a-handled-abort-says-ok.md) only if the session is still cut off as it returns. Those two statements end the cut.

**Fix.** The request remembers that a program has ended the cut by a statement that succeeded, and was no `ROLLBACK`. Each call around the abort then fails as it returns.

Failing the statement itself was weighed and dropped. A `CONTINUE` handler would go on behind a failed `START TRANSACTION`, and each of its writes would commit alone. The chosen way changes only the answer.

**Cost.** A procedure that retries after such an abort by `START TRANSACTION` alone still pays, but gets 1180 in place of OK.

**Tests.** `tests/fixed-bugs/procedure-commits-behind-its-own-handled-abort.py`.
