# A block of the follower's got OK, and did nothing

**Found by** work on `synod follow`, before any release had it.

**How it showed.** On a member, `BEGIN NOT ATOMIC KILL ...; END` said OK to the follower's account, and killed nothing. Other accounts were not affected.

**Cause.** [The follower runs no stored program](followed-view-runs-as-the-follower.md), and the server runs a block as one. So every statement of any block was skipped.

**Fix.** The instructions of a block that the follower itself sends now run. A function that would have the follower's privileges still gives NULL. The `CALL` of such a procedure gets 1235, where it got OK for nothing.

**Test.** That script in `tests/fixed-bugs`.
