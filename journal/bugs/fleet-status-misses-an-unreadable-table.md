# `fleet status` missed an unreadable table

**How it showed.** It said healthy while one replica could not read a table. It was known before, and a reviewer of operations showed it at da5c29de.

**Cause.** It asked only the leader and the primary's store.

**Fix.** It asks every store.

**Test.** `outages::a_replicas_unreadable_table_shows_in_fleet_status_and_a_lost_majority_in_wsrep_status`.

**Cost.** One more handshake for each replica; not measured.
