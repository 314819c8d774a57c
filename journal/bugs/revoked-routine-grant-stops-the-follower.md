# A routine's automatic grant stopped the move

**Found by.** An independent test of moving in.

**Problem.** A `REVOKE` stopped the follower with 1403. After a `GRANT EXECUTE` to the creator, or a `RENAME USER`, every cut-over refused.

**Cause.** The server does not log the grant that a routine's creator gets. The cut-over copied it only for the definer, and only if the cluster had no grant on that routine for it.

**Fix.** The follower passes over 1403. The cut-over copies each missing `EXECUTE` and `ALTER ROUTINE` of `mysql.procs_priv`, and then compares as before.

**Cost.** None.

**Tests.** `tests/fixed-bugs/revoked-routine-grant-stops-the-follower.py`.
