# A closed PostgreSQL took an ordinary write

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it showed.** It was promoted, and confirmed a `BEGIN READ WRITE` payment that the cluster lacked.

**Cause.** A `synchronous_commit` for a role, for a database or on the command line outranks the closing's `ALTER SYSTEM`.

**Fix.** Steps 1 and 3 refuse those, unless their value waits for a standby. The closing cannot reset them, since the server is a standby by then.

**Cost.** The operator must reset them first.

**Mended later.** See [a cancelled commit](closed-postgres-confirms-a-cancelled-commit.md).

**Test.** The script of this name in `tests/fixed-bugs`.
