# A dropped account kept its binlog stream

**Found by.** A review of the known limits, at 97bbc832.

**Problem.** A reader got every change after `REVOKE`, `DROP USER` and `KILL USER`.

**Cause.** The right was checked at the login alone, and a stream has no session on the primary.

**Fix.** The grants are read again as a stream begins. The stream ends with 1040 at a later statement that may take the right from the account or its roles, and the reader must log in again.
Ending all streams at each statement about accounts was rejected, since `mariadb-binlog` never connects again. A new password ends no stream, as on a stock server.
A change of a `[[users]]` entry need not be in the log. That case is open.

**Cost.** A stream begins with two more questions. An account whose name has other characters than ASCII letters, digits and `_-.$` loses its stream at any such statement.

**Tests.** `tests/fixed-bugs/dropped-account-keeps-its-binlog-stream.py`, and the unit test in `binlog/src/rights.rs`.
