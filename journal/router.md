# The router

## Knowing the primary is not enough

The log says who holds the epoch, but that store may still be applying its backlog, may be frozen, or
may have become a replica since. In the last case a client that asked for the primary would silently
get stale reads. The router cannot ask inside the session, because TLS is end to end.

The greeting is the one packet that it can always read. So the store fixes a session's role *before*
greeting, ends its version with `-primary` if that is the role, and refuses the login if the role ends
meanwhile. The router relays no other greeting. Until it has relayed one, the client has seen nothing,
so the router may try again as often as it likes without ever reconnecting a session. While a store
is not ready, one held connection probes it and the rest wait for that one.

Log nodes push their views. Polling was not built: it costs idle CPU in a fleet, or time in a failover.

## When to close a former primary's sessions

At once would turn a live primary's truthful 1290s into unknown outcomes. Waiting for it to close them
would leave a frozen one's clients hanging. A live one learns its outcomes at about the moment that we
learn of its successor, so a session is closed after a twentieth of a lease of silence.

Longest gap in acknowledgements with `synod load` offering 30,000/s on 1,000 connections, a 1 s lease,
both of the primary's processes hit, three trials each, on a heavily shared machine (`31f4f77`):

| | Through the router | Straight to the members |
|---|---|---|
| Killed | 46, 109, 119 ms | 102, 107, 108 ms |
| Frozen | 733, 741, 764 ms | 682, 697, 706 ms |

The grace shows as the 50 ms between the frozen cases. Every run passed its check; between 22 and 515
payments in each had committed without an answer.

## What it costs

About 40 µs of CPU for each round trip, 88% of it in the kernel (`perf`, shared machine), so there is
little to gain in our own code. `splice` was not tried: a payment is a few hundred bytes, and the cost
is in the calls and not the copies. At first the router ran on four work-stealing threads, and they were
the limit. Idle 32-core virtual machine, sysbench with 256 threads, uniform payments of five round trips:

| Router | Commits/s | Against | Runs |
|---|--:|---|---|
| 8 work-stealing threads | 17,700-20,100 | 14,700-18,300 with 4 | 3, busy host, `9ea7527` |
| 8 threads with their own sockets | 28,500-32,600 | 20,600-22,100 with 4 work-stealing | 5, `b11532b` |

In the second experiment the store's sessions were pinned too, which alone was worth about 5%; with no
router the same work ran at 36,000-38,000/s. We kept the pinned threads (`31f4f77`). The store could
not ([mysql-server.md](mysql-server.md)), but the router's sessions share no locks.

With one round trip a payment, the four-thread router gave 36,000-54,000/s where a direct connection
gave 32,000-68,000/s (the busy host again), and added about 50 µs of CPU to each commit.
