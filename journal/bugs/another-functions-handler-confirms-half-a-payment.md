# Another function's handler confirmed half a payment

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** In `DO pay(), note()`, `pay` timed out at its second account. The statement got OK, and the debit was committed. A stock server does the same.

**Cause.** The server enters the next function with the error pending, and that function's handler takes it. [The rule for `DO`](do-confirms-a-lost-payment.md) trusted any handler.

**Fix.** No instruction of a program runs while the thread has an error, so the handler is never set up.
An aggregate function is resumed with its handlers in force. If one of those takes the error, it is raised again. That part is a precaution: the test's aggregate did not show the bug before the fix.

**Tests.** That script and `no-ok-for-lost-work`, in `tests/fixed-bugs`.
