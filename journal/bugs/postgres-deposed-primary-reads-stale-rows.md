# A deposed PostgreSQL primary gave stale rows to a transaction with an xid

**Found by** a review of the manual's caveats.

**How it showed.** A transaction locked a row. A new primary acknowledged another balance, and the transaction then read the old one at `READ COMMITTED`.

**Cause.** To save rounds, a transaction with an xid was confirmed only once, since its commit would confirm the rest. But a client acts on what it reads, whether or not it commits.

**Fix.** Only a lasting snapshot that has been confirmed excuses later reads.

**Cost.** Each read in a writing transaction waits for a round of the log.

**Tests.** [The script](../../tests/fixed-bugs/postgres-deposed-primary-reads-stale-rows.py), and `postgres::gate::no_protocol_isolation_level_or_earlier_statement_opens_the_gate`.
