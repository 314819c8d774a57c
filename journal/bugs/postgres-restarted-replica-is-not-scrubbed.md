# A restarted replica of an idle PostgreSQL cluster was never scrubbed

**Found by** an independent test of PostgreSQL's members.

**Problem.** A page that was damaged after the restart was not found.

**Cause.** The scrub waited for a checkpoint, since a page that a crash has torn is whole only in memory until then. An idle primary makes none.

**Fix.** The scrub waits for ten minutes or one interval at most. Until that checkpoint, it has the server write out a database's changed pages before it judges one that fails.

**Cost.** Such a failure costs one burst of writes.

**Tests.** `tests/fixed-bugs/postgres-restarted-replica-is-not-scrubbed.py`.
