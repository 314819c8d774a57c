# The MySQL server

## Our own codec

The server crates that exist answer OK to commands they do not know, reset among them, and write each
packet separately. We need a reset to roll back, a position in every OK packet, and one write for a
whole transaction. The codec is about a thousand lines without I/O, and the server, the router, the
load generator and the tests share it. We did not try the others. To keep both ends from sharing a
misreading, the client was run against MariaDB, and the server is tested with four stock clients.

## Closing a deposed primary's sessions

It owes an answer to each request that it already has, and "has" includes the kernel's buffers. Three
traps, all reasoned out beforehand; `a_deposed_primary_refuses_every_request_that_it_has_and_then_closes`
exercises the path.

- A client that retries on 1290 would keep the session alive for ever. So the server first takes in
  whatever has arrived, without answering, and then answers only that.
- A process that wakes from a freeze can see its timers fire before its sockets are polled. So "nothing
  more came" is confirmed by asking the kernel.
- Closing a socket with unread bytes resets it, which destroys answers in transit. So it half-closes,
  and discards input until the client leaves.

## Which threads run sessions

With five round trips a payment, half of the primary's CPU is system calls, and the protocol code is
about 2% (`perf`, shared machine). That leaves the threading. We built sessions pinned to threads that
each wait on their own sockets (`b11532b`, removed in `eed56ac`), expecting it to win everywhere.
Idle 32-core virtual machine, sysbench with 256 threads, 3 s, five alternating runs; thousands of
commits a second, median and range:

| | Work stealing, 8 | Pinned, 8 | Work stealing, 16 | Pinned, 16 |
|---|--:|--:|--:|--:|
| Zipf, one round trip | 90 (79-94) | 95 (94-97) | 86 (82-95) | 80 (41-86) |
| Hot account | **42** (40-48) | 13 (12-13) | 29 (28-31) | 12 (11-13) |
| Uniform, five round trips | 36 (32-38) | 38 (21-38) | 40 (37-43) | 48 (23-49) |

The lowest pinned figures (21, 23 and 41) are from one run in which the host starved the machine.

Pinning gains about 5% at eight threads and loses 70% on a hot account. The likely reason: work stealing
runs the next holder of a lock on the thread that released it, while pinning has to wake another
thread for each payment. We kept work stealing and eight threads. Someone with only interactive
transactions gains about 10% from `store.threads = 16`.

Five round trips then run at 36,000/s with a p99 of 10.7-12.8 ms at 256 threads, a little over the
limit. Each extra round trip costs the primary about 28 µs, mostly in `send`, which on loopback
also delivers the packet and wakes the client. Batching those calls through io_uring is what is left
to try; we did not.

## Logins that hang

Connections that have not logged in hold no session's place. Up to 4,096 such logins may be pending,
and at that limit those older than a second are evicted. Evicting the oldest at once is simpler, but after a
failover thousands of real clients arrive together and would evict each other.
