# A postmaster that hung caused no failover

**The problem.** The [pulse](postgres-frozen-server-keeps-its-lease.md) stopped only if the postmaster was stopped by a signal. One that slept or spun for good let nobody log in, and status said healthy.

| Option | Verdict |
|---|---|
| Log in as a probe | It queues behind a storm of real logins. Not built |
| Replace `select` and `epoll_wait`, and count the postmaster's turns | Version 15 does most of its work in signal handlers, inside `select`. So a hang there looks idle. Not built |
| Send it the request with which a child asks it to look at its state, and see whether it clears the flag | Chosen. It needs no hook, and signals are handled between any two logins |

The pulse's thread asks twice a second. It counts only the time in which the postmaster sleeps or computes, so waiting for a core costs nothing. After 4 s of that it kills the postmaster, and the store hands over as after any crash.
Only withholding the pulse would have added a lease period, and done nothing for a replica. A standby gets 30 s, since no write waits for it and its restart can be long. If it is elected meanwhile, the shorter limit applies at once.

`failover::a_postmaster_that_hangs_is_started_again_on_a_primary_and_on_a_replica` has both postmasters open a pipe as their file of settings. Without the kill, it waited in vain for another primary.

With `fork` made to spin, and then to sleep, a login through the router succeeded again after 5.2, 4.7, 5.1 and 4.7 s. 1,000 clients then logged in and out for 30 s on four cores, once beside 24 busy loops.
That killed no postmaster and moved no lease. Only the postmaster's first 4 s of hanging still count as healthy.
