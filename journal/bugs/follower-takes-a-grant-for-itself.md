# The follower took a grant to `CURRENT_USER` for itself

**Found by.** It was a known issue.

**Problem.** The cluster gave the right to `synod_follower`.

**Cause.** The statement was sent as it was logged.

**Fix.** In any statement about accounts, `CURRENT_USER` and `CURRENT_ROLE` are replaced with the logged sender.

**Cost.** Following stops at a statement that has both, since only one is logged.

**Tests.** `tests/fixed-bugs/follower-takes-a-grant-for-itself.py`, and `followed-statements-mean-something-else.py` beside it.
