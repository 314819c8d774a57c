# With `archive_mode`, a crash just after its promotion cost a PostgreSQL member its rows

**Found by** an independent test of PostgreSQL's members.

**Problem.** The store said that the server asked for WAL which it had flushed before, and gave up its rows.

**Cause.** The promotion renames the old timeline's last segment to `.partial`, while the saved position still lies in it. The store did not find the start of that segment for its standby.

**Fix.** The store reads a segment by either name.

**Cost.** None.

**Tests.** `tests/fixed-bugs/crash-after-a-promotion-costs-the-rows.py`.
