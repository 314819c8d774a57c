# Thousands of routers, and floods of handshakes

**Problem.** The runbook says to run a router beside each application, but about 510 of them locked the stores and
`synod status` out of the log nodes: all callers shared one limit. And a stranger who replayed one TLS hello had the
consensus thread sign for it. Built in cccc0f8; `bench/crowds` measures it.

## Sort callers before TLS

A thread for handshakes protects commits, but not the member who has to reconnect through the same queue. Something must
tell the two apart before the expensive step.

| option | what goes wrong |
|---|---|
| pace everyone | A member waits behind the flood |
| favour known addresses | A restarted node knows none, and behind a proxy all are one |
| let the caller say what it is | A stranger lies |
| **a challenge, answered with an HMAC** | One more secret to hand out |

Only the last was built. The secret is derived from the authority's key and sits in each `key.pem`, so it needs no file,
setting or rotation of its own. The challenge rides on the preamble, and adds no round trip. It only chooses a queue:
members wait for nobody, routers get 1,000 handshakes a second and strangers 50. So a wrong secret, as in the middle of a
change of authority, slows a caller without refusing it, and a misconfigured one still gets a clear error.

Each identity has its own quota of connections. Routers are served off the consensus thread, without the 128 KiB read
buffer, and share 500 heartbeats a second; a change of primary still reaches each at once.

Pre-authentication takes a round trip, and only 512 callers may be waiting in it. At first the oldest was dropped to make room,
so 20,000 silent connections a second would have kept out any member more than 25 ms away. Now the address that holds most
places loses one. A flood from hundreds of addresses, or from the member's own, can still do it. The figures below were
measured before that change.

A removed member keeps the secret until the authority is replaced, so its handshakes are refused but not paced.

## The SQL port was the worst

I had looked only at the cluster's own ports, and added the SQL port to the benchmark for completeness. A flood there left a
twentieth of the payments. SQL clients have no secret to answer with. Pacing by address would let a stranger behind a router
keep real clients from logging in. So those handshakes run on one thread with a niceness of 10.

## Numbers

Three members and the client on **three cores**, the crowd on a fourth; closed loop, 128 connections, runs of 4 s taken in
turn, two or three of each. The machine was shared, at load averages of 35 to 120, and the rate with no crowd ranged from
19,000 to 34,000 a second. So these are medians, as a share of the rate with no crowd, and good to about a tenth.

| crowd at the primary | before (5b3795b) | after |
|---|--:|--:|
| 5,000 routers, at every member | stores locked out | 94%, 90% |
| log port, about 1,100 hellos a second | 11% | 96% |
| store port, as many as it took (2,900 before), or 1,100 after | 19% | 100% |
| log port, as many as it takes: 18,000 to 24,000 | | 86%, 73% |
| store port, likewise | | 87%, 70% |
| SQL port, as many as it takes: 3,000 before, 900 after | 5% | 74%, 79% |

On 32 quiet cores (7c5165d; `bench/crowds --rounds 1 --cores 0-27 --crowd-cores 28-31`, three times, 10 s each) the cluster was
saturated at 95,000 to 104,000 payments a second. The run with no crowd always came first, on the emptiest tables.

| crowd at the primary | share of the rate, in each run | p99, against 5.7 to 5.9 ms |
|---|--:|--:|
| 5,000 routers | 91%, 94%, 98% | 6.4 to 6.6 ms |
| log port, 11,000 to 13,000 hellos a second | 87%, 87%, 95% | 7.6 to 7.8 ms |
| store port, 11,000 to 14,000 | 85%, 90%, 96% | 7.1 to 7.8 ms |
| SQL port, about 900 | 79%, 88%, 96% | 7.6 to 8.3 ms |

So routers were within a tenth, and **unthrottled floods were not**, in two runs of three. [floods](floods.md) mends
both the method and the floods.

In the first table, two figures are two series of runs. **The last three rows miss the aim of a tenth** on so few cores. Each flood is confined to one
thread, which took a quarter to a half of a core, and that is much of three. At the cluster's ports what remained was accepting
and closing sockets.
