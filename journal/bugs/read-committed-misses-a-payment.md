# MariaDB's strong reads missed acknowledged commits inside a transaction

**Found by** a review of the manual's caveats, an independent record of clients' requests, and an independent test of answers.

**Problem.** At the readers' port, nine reads in ten at `READ COMMITTED` were stale, and so were 490 of 500 first reads after a `BEGIN`. A deposed primary went on answering an open transaction. A `CALL` that was not first in its request ran a procedure's former body.

**Cause.** One confirmation counted for a whole transaction, from its `BEGIN`. And a list of first verbs said which requests must wait before the server looks up a name.

**Fix.** A confirmation counts for one request. The list is turned around: each statement waits before it starts, unless `reads/excuses.rs` knows that it needs no majority. A plain read of an existing snapshot is one of those, and each table lock checks that it is really plain.
The wait comes between two statements, so that `SET wsrep_sync_wait = 0; SELECT ...` still works without a majority. On the primary, a request that only writes is confirmed by its commit, or by the next answer that tells of rows.

Waiting only at table locks was rejected: the server has found cached routines by then, and holds metadata locks for which an applier would abort the reader.

**Cost.** A round for each request at `READ COMMITTED`, for each locking read, and for each preparation of a query before the snapshot. It was one round for each transaction. No rate was measured.

**Tests.** `read-committed-misses-a-payment.py`, `first-read-misses-a-commit-since-begin.py`, `deposed-primary-reads-stale-rows.py` and `replica-runs-a-replaced-procedure.py`. `some-shape-of-read-is-stale.py` tries both protocols, each isolation level and each stage of a transaction.
