# A port for strong reads

**The problem.** An application that wants reads off the primary had to know the members, and which of them lag. The router passes bytes
unread, with TLS end to end, so it cannot send a `SET` on a client's behalf. Nothing here was timed.

**Which replicas are healthy.** Each log node says in the view that it already pushes whether its own store could take over and is not sick.
That is the measure by which elections go. We did not have routers ask the stores: there may be thousands of routers, and their certificate may ask nothing.
Nor does the leader publish a list, which would wake every router whenever any replica lagged for a moment, and would be missing during a failover.

**Making the reads strong.** MariaDB's are strong by default. The row store's are not on a replica, and programs may rely on that.

| option | why not |
|---|---|
| Change the row store's default | A replica's reads would stop without a majority, and cost a round |
| A second SQL port on each store | A cluster's block of 50 ports has exactly one free, and the router needs that |
| The router logs in, and sets the variable | It would have to end TLS and know passwords |
| **Mark the login** | Chosen |

A client's first packet has 23 bytes that it leaves zero, and sends them in the clear even if TLS follows. The router writes a word into six that MariaDB ignores.
Whoever could forge the mark gains only stronger reads. An older row store would ignore it and answer stale rows, so below format level 4 readers get the primary.

**PostgreSQL** has no strong reads on a replica, so its readers get the primary. That is right, and spreads nothing.

**The port** is the first plus 10. Our tests had held that very port as their claim to a block, and now hold a UDP port.

**Checked afterwards,** on both engines: reads stay strong over TLS, after a reset and after `SET ... = DEFAULT`, which a test now holds. After a change of user, with TLS and without, the variable was seen to be strong.
That first took [a fix](bugs/change-of-user-is-denied.md) on the row store.
