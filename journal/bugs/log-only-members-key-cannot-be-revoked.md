# A log-only member's key could not be revoked

**Found by** an independent test of the operator's runbooks.

**Problem.** `cert revoke` and the steps for a new authority waited for that member's store, and failed.

**Cause.** `ClusterPoll::certificates` listed a store for every member.

**Fix.** It goes by the member's kind. That mends `cert status` too.

**Cost.** None.

**Tests.** `tests/fixed-bugs/log-only-members-key-cannot-be-revoked.py`, for a revocation and for a new authority.
