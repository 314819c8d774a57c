# The router led to a replica, and a session's role changed

**How it showed.** A tester of the clients found it, on MariaDB. A router that was paused during a switchover gave sessions on the former primary, which said `replica`.
And a session on the primary said `recovering` just before it was closed. Writes got 1290, so no data was wrong.

**Cause.** The router took any MariaDB greeting for a primary's. A session got its role only after its login, and `synod_role()` gave the member's, not the session's.

**Fix.** As on the row store, a primary's session has its role from its greeting on, and the router relays no other. Any other member's greeting has the status flag `SERVER_STATUS_IN_TRANS_READONLY`.
The router alone could not mend it, since it can always be paused just after looking at its route. `synod_role()` gives the session's role.
A session that is opened directly on a recovering member has none yet, so it still goes from `recovering` to the first role that follows.

**Tests.** In `mariadb::session::sessions`: `a_greeting_tells_whether_its_session_is_a_primarys` and `a_session_keeps_its_role_until_it_is_closed`. In `synod-router`: `a_client_is_held_past_a_mariadb_replica`.

**Cost.** One flag in the protocol, which the library sets as the greeting is written. With a router or a store of an earlier build, the router behaves as before.
While the new primary catches up, the router tries it every 2 ms and gives 1040 in the end, where the store used to hold the session. A login that a switchover overtakes is closed.
