# A handler missed a signal under a `DO`

**Found by** an independent test of the fixes to MariaDB's answers and IDs.

**How it showed.** A procedure with a handler for `SQLSTATE '45000'` failed at `DO bonus()`, which a stock server runs.

**Cause.** [The fix for `DO`](do-confirms-a-lost-payment.md) raised the error again as HY000. We had taken the state to be out of reach, and its loss to be harmless.

**Fix.** The server leaves the state in place when it clears an error. It is read there, and put back with the error.

**Test.** That script in `tests/fixed-bugs`, which also passes the error through a `RESIGNAL`.
