# A closed PostgreSQL takes a write that does not wait

**Found by** an independent test of the fixes to PostgreSQL's cut-over.

**How it shows.** The old server is promoted after the cut-over, and acknowledges a `READ WRITE` transaction with `synchronous_commit = local`.

**Cause.** A connection's option or a trigger outranks the closing. The superuser's own setting hides one on the command line from `pg_settings`.

**Fix.** The closing now [bars logins](closed-postgres-confirms-a-cancelled-commit.md).

**Cost.** See there.

**Test.** The script of this name in `tests/fixed-bugs`.
