# A frozen or stuck PostgreSQL server kept its lease

**The problem.** The store renews the lease, and the server is another process. With all the server's processes frozen, writes stopped for 5.7 s. A frozen postmaster was never noticed.
With an insertion of WAL stuck, status said healthy for ever. And the sessions of a primary that was cut off waited for as long as that lasted.

**The cause.** The only sign of life was the tap's loop, which went to the watchdog with its limit of five periods. It also counted the steps in which the tap found nothing finished.

**The fix** has two signs, because load can hold the tap up and must not cost a lease.

- A thread beside the tap gives a pulse every 25 ms, unless `/proc` says that the postmaster is stopped. It waits for nothing. The store renews the lease only after a pulse.
- The tap no longer counts a step in which a record is unfinished though the log owes nothing, or in which the same chosen commit is still not visible. Status then stops saying healthy, and the watchdog ends the term.
- Three seconds after it is deposed, a primary that has no verdicts yet stops its server.

Probing the postmaster with logins was rejected: a storm of real logins would delay the probe, and so cost the lease.

Without the fix, `a_store_renews_no_lease_for_a_frozen_server_or_a_frozen_postmaster` found that the watchdog had ended the term.
The test of the second sign is `a_primary_that_cannot_write_its_wal_is_not_healthy_and_is_replaced`.
