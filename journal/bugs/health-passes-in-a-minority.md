# Plain `/health` passed in a minority

**How it showed.** A tester of the promises found it, on both engines. Five seconds into a full cut, a replica's and a log node's `/health` still answered 200.

**Cause.** Each asked only whether its own process did its share. Only `/health/primary` and `/health/replica` looked further.

**Fix.** Both fail while the log node hears from no primary.

**Test.** `monitoring::health_endpoints_lead_a_balancer_to_the_primary_and_to_fresh_replicas`. It fails with either half of the fix taken out. For the store's half that took
[a change](../fault-test-changes.md).

**Cost.** They also fail during a failover, and a replica's for up to a lease period after it.
