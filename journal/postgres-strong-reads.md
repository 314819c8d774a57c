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
