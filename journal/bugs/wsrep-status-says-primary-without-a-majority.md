# `wsrep_cluster_status` said `Primary` without a majority

**How it showed.** A member that was alone gave the answer by which Galera's proxies know a good node. It was known before, and a reviewer of operations showed it at da5c29de.

**Cause.** The server is shown one view, which never changes.

**Fix.** The keeper sets the variable to `non-Primary` unless the member is the primary or a fresh replica. Another view would make the server refuse stale reads, as would `wsrep_ready = OFF`, so neither is used.

**Test.** `outages::a_replicas_unreadable_table_shows_in_fleet_status_and_a_lost_majority_in_wsrep_status`.

**Cost.** One more of the server's variables is written to.

**What is left.** `wsrep_ready` stays `ON`. `outages::wsrep_ready_is_off_without_a_majority` is expected to fail.
