# One commit stopped every session

**Found by** independent tests of PostgreSQL's commits and of its members.

**Problem.** A commit with thousands of temporary tables `ON COMMIT DROP` held up every request, and cost the primary its lease.

**Cause.** Requests wait for a commit that has begun, and the server drops those tables after the last hook before its commit record.

**Fix.** The library calls the server's own function for that first. The server's call then finds nothing to drop. It would empty the tables `ON COMMIT DELETE ROWS` again, so the library clears the flag by which it does.

**Cost.** None is known. With 6,000 tables, the other session's longest wait was 0.2 s in one run on a busy machine.

**Tests.** `postgres-one-commit-stops-every-session.py` and `slow-commit-stops-all-sessions.py` in `tests/fixed-bugs`.
