# Status said healthy while no write completed

**How it showed.** A table lock, a global read lock, used-up connections, `read_only`, `wsrep_reject_queries` and a dead router each did it. A reviewer of operations found it at da5c29de.

**Cause.** The primary watched only commits that had been sequenced, and nothing asked the router.

**Fix.** On MariaDB the keeper looks each second for those settings, for writes that wait for a lock of a table or a row, and for a full set of connections. One that lasts for two looks with no commit
between is a holdup. The settings are reported and not put back, since the owner may mean them. The row store counts the logins that it refuses instead, and looks for waits for rows at each renewal.
Status asks the `/health` of a router that was started from its folder, so a frozen one shows too.

**Test.** `outages::status_names_what_keeps_writes_from_their_commits`, `outages::status_names_used_up_connections_on_the_row_store` and `outages::status_looks_at_the_router`.

**Cost.** Up to two more queries a second on the primary; not measured. On an idle cluster, a single write that waits for a lock makes status say unavailable. Status of an earlier build does not show the new causes.

**Attack.** The look for waits needs a temporary file. When none could be made, the keeper's whole round failed, and a busy primary was deposed after 6 s. Now only that look fails
(`outages::a_look_for_lock_waits_that_fails_does_not_depose_the_primary`). The row store did not show waits for rows, and now does (`outages::status_names_a_wait_for_a_lock_on_the_row_store`).
`/health/primary` still passes during a holdup, so a load balancer keeps the primary. Status of da5c29de says healthy, and does not fail.

**A router elsewhere.** Each log node now says how many routers are connected, once it has had one. If all have left, status says so, and `degraded`: clients may reach the members by themselves.
The test is `outages::status_on_a_members_machine_sees_that_the_router_is_down`. It costs a field in a log node's status. After the last router is retired, status says that until the log nodes have restarted.
A router that is frozen, or whose machine has vanished, counts until its connections close.
An attack polled status through a failover, restarts of the log nodes, and `synod down` and `up`, and saw no false word of a lost router.
