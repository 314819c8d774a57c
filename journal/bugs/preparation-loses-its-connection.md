# Without a majority, preparing a query on a replica closed the connection

**Found by** an independent test of the fixes for strong reads.

**Problem.** The client waited 5 s, and got no error.

**Cause.** A preparation is confirmed as its answer leaves, and an error could only replace an answer that was known to be whole.

**Fix.** An answer that is shorter than the server's buffer is whole, so 1040 takes its place. The primary still closes the session: a driver may have sent the execution already, and that could commit behind an error which denies it.

**Cost.** The server keeps the refused statement until the session ends.

**Tests.** `tests/fixed-bugs/preparation-loses-its-connection.py`.
