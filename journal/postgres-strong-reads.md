# Strong reads on PostgreSQL's replicas

## The problem

A standby shows what it has replayed. So the router's port for readers led to the primary, and took no load off it.

## Where a session waits

The server takes a snapshot before any hook runs, so the wait must come as the request's bytes are read. The store then has a majority confirm a position, and waits until replay has reached it. One round serves all sessions that have asked.

| Option | Verdict |
|---|---|
| Wait just after `recv`, as the primary does | A session can hold a lock or a snapshot for which replay waits. The server ends it by a signal, which cannot be handled there: an error would lose the bytes, and would enter the TLS library a second time |
| Leave the bytes in the socket, and report an interrupted call every 100 ms | Chosen. The server handles its signals, and asks again |

A confirmation covers the bytes that were in the socket before it began. TLS reads a record's header and its body separately, and a pipeline holds many requests, so those need only one.

## How a session asks

`synod.strong_reads` can be chosen only at the login. With `SET`, the statements that had arrived in the same request would read stale rows. For the same reason the login itself waits for one confirmation.

The router cannot add an option to an encrypted login. A second port on each server would need a second postmaster. So it sends one byte ahead of the client's own, and the library removes it.
Only a server that knows this byte answers the router's probe as a replica.

## Cancelling

A request to cancel comes on a new connection, which the port would give to the next replica in turn. So the router sends it to every member, and only one knows its key.
That cannot be done with a request that is encrypted, as some drivers send it. Choosing the replica by the client's address would cover those too, but one busy host would then use a single replica.

The test is `postgres::readers`. The general tests of strong reads now use this setting too.

## A second reading

No stale row was found. In two runs of 170,000 and 125,000 reads, with 21 freezes and kills, each read was checked against the commits acknowledged before it. They used every member and the readers' port,
with and without TLS, in pipelines, open transactions and savepoints, and after `DISCARD ALL`. But sessions and replay waited for each other in four ways, and the login was stale.

| What happened | Why | Now |
|---|---|---|
| A new password was refused on the readers' port | The server checks it before any hook runs | The router's byte makes the session catch up first. An option in the login comes too late for that |
| `DROP DATABASE` during a login stopped replay for 10 s | Replay waits until every session has handled a signal, and the login's wait handled none | It handles them |
| `BEGIN`, two reads and `COMMIT` often lost the connection with 40001, and stopped replay for 200 ms | In the extended protocol a query's snapshot lasts until the next request, which was waiting for replay. Replay that has met a snapshot also waits for the end of its transaction | A query that has sent its last row is closed. A transaction without a snapshot is hidden from replay while it waits |
| The same at `REPEATABLE READ` | Even its `COMMIT` waited for replay | Its requests wait for nothing. The session catches up as the transaction ends, since more statements may follow in the same bytes |
| `synod_wait` after a read in the same transaction stopped the replay of `ALTER TABLE` until the wait ran out | It was hidden from replay. Showing it was not enough, since replay's signal every 5 ms made its read begin anew. That is older than strong reads | Nothing is hidden while replay waits for a lock, and a signal ends the read |

Four readers ran such transactions for 5 s beside 1,000 updates a second of three rows, on crowded cores. At `READ COMMITTED`, 20 of 570 were ended before and none of 662 after. At `REPEATABLE READ` it was 28 of 487, and none of 1,028.

The price is that a strong reader cannot describe or run the unnamed portal again in a later request, once it has had its last row. An open cursor needs its snapshot, and so can still be ended.
No test covers the hiding of a strong reader, since that would have to act within replay's 200 ms.
