# A cancel was lost

**Found by** an independent test of clients.

**Problem.** A statement ran to its end though it was cancelled during a switchover, or while a strong read waited for its replica.

**Cause.** The router held the cancel's connection for the next primary. And the server drops a cancel that comes before it has read the request.

**Fix.** The router sends a cancel that it has held for 100 ms to every member. A strong reader remembers one that came while its request waited, and raises it as the query starts.

**Cost.** The strong read still ends only once its replica has caught up. A cancel over TLS looks like a login, and [is still held](../../tests/known-bugs/postgres-cancel-over-tls-is-lost.py).

**Tests.** `tests/fixed-bugs/postgres-cancel-is-lost.py`.
