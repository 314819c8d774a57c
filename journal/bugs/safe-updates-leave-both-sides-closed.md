# `sql_safe_updates` left both sides closed

**Found by.** An independent test of moving in.

**Problem.** The closing failed halfway, and each reopening failed at the same statement.

**Cause.** Our sessions took the old server's defaults.

**Fix.** Each session, and the reopening script, sets `sql_safe_updates`, `sql_mode`, `autocommit` and `sql_select_limit`.

**Cost.** One more request for each login.

**Tests.** `tests/fixed-bugs/safe-updates-leave-both-sides-closed.py`.
