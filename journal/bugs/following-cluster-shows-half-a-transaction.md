# A following cluster served parts of a transaction

**Found by.** An independent test of the operator's tools.

**Problem.** Balances that always add up to 0 read up to 95,202. Parts stayed even of a transaction that was rolled back.

**Cause.** Each MiB was committed before the transaction's end had been read.

**Fix.** The stream holds a transaction back until its end, and drops the rows that it has rolled back. The follower sends it in many requests of one transaction. It splits only one that the cluster refuses with 1041, or that has over 160 MiB.

**Left open.** The parts of such an oversized one still show, as `tests/known-bugs/following-cluster-shows-parts-of-an-oversized-transaction.py` plays. Each member would have to refuse reads and backups while its mark is inside a transaction. That was not tried.

**Cost.** The follower keeps a transaction in memory, a few times over. One that is too large is sent twice in vain.

**Tests.** `tests/fixed-bugs/following-cluster-shows-half-a-transaction.py`, and `followed-statements-mean-something-else.py` beside it.
