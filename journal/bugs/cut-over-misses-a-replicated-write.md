# A cut-over missed what the old server took from a source of its own

**Found by.** An independent test of moving in.

**Problem.** Replication ran for a moment during the comparison, or was started by a restart of the closed server.

**Cause.** Only a running replica was refused. Its writes are not counted for any account, and are not logged by default.

**Fix.** The cut-over refuses a server with any source, before the comparison and again once it is closed. A `START SLAVE` in between has everything compared again.

**Cost.** The operator must run `RESET SLAVE ALL` first.

**Tests.** `tests/fixed-bugs/cut-over-misses-a-replicated-write.py`.
