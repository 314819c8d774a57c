# Making a flood cheap, and bounding guesses

**Problem.** After [crowds](crowds.md), a flood of handshakes left payments 79% to 96% of their rate, where the aim is 90% in
every run. And a guesser of passwords who did not wait for refusals was hardly slowed: a test had 269 guesses checked in 0.1 s.

## The method came first

The run with no crowd always came first, on the emptiest tables. Now (7c4c400) `bench/crowds` switches each flood on for single
seconds of one long load, and compares them with the seconds on either side. A crowd that does nothing shows the noise: on a
busy machine its share ran from 96% to 108%, and that of idle routers from 77% to 151%. The floods' shares there, 85% to 105% with
the final design, say nothing. So the designs were chosen by the CPU that the flooded member uses with no payments running.

The flood was too polite as well. It waited for each answer, so any design that made it wait would have looked perfect. It now
gives up a connection after 50 ms, and the benchmark shows how long a newcomer waits meanwhile.

## Where the cost was

- **Log port:** 81% in the kernel, to send the challenge, accept, poll and close. No work on our own code could remove much.
- **SQL port:** 79% on the handshake thread, most of it P-384. We had put that curve behind us with the certificates, but the
  *caller* picks the key exchange, and this machine's OpenSSL offers P-384 first. That explains the 900 handshakes a second.

## Designs

Cores used by the flooded member, over 2 s, once each, at load averages of 16 to 35. The flood made 8,000 to 19,000 calls a second.

| design | log | store | SQL | a newcomer from another address waits |
|---|--:|--:|--:|---|
| first: sort callers before TLS, and a niced thread for SQL | 0.61 | 0.62 | 1.56 | 1 ms, but 1 s at the SQL port |
| accept 2,000 a second, and leave the rest to the kernel's queue (9def036, removed in 14ed32a) | 0.15 | 0.21 | | **2 to 3 s** |
| drop SYNs for 85% of the time (d270cbe); at the SQL port, only throttle handshakes (e8ce598) | 0.17 | 0.20 | 0.86 | 2 ms |
| **drop SYNs for 78% of the time at all three, and throttle** (5d4f0b9) | 0.18 | 0.22 | 0.25 | 4 ms |

Pacing accepts is as cheap as the filter, and takes a few lines. But the kernel's queue does not know who is in it, so members
wait behind the flood. `SCHED_IDLE` was not built: it would starve real logins on a saturated machine, and like niceness it
counts only within one cgroup. Nor did we refuse P-384, which a client's policy may require.

On loopback the kernel charges a dropped SYN to its sender. From a network it would cost the member some interrupt time.

## Sharing an address with the stranger

A plain ban would let a stranger on a router's host lock out that router. So an address from which a member has called, or a
client has logged in, is never blocked. A restarted process knows no such addresses, so every block is also followed by a pause.

The first cycle was 850 ms of block and 150 of pause. That suits our own dials, which try every 100 ms. It would have been the worst
choice for SQL clients, because Linux repeats a SYN after whole seconds, and every repeat would have met the block again. In a
cycle of 1.25 s, five SYNs a second apart cover it evenly. A lone caller at the flood's address waited 2.1 s at most, in six tries.
Kernels before 6.5 back off sooner, and there a client may have to connect again.

Only a primary counts SQL callers that do not log in. In a failover routers call and hang up hundreds of times a second, and must not
find themselves blocked when the store is ready.

## One throttle for handshakes and for guesses

Each key has a few permits. An attempt keeps one for a fixed time, or until it succeeds, so only failures are paced. An address may
waste 200 handshakes a second, and a name and address 100 passwords (bc8182c). Callers queue in order, and one that hangs up leaves
the queue. Without that, an attacker who never waits would fill it for nothing. Nobody is refused, and the queue is gone within a
third of a second of the attacker's leaving.

## On 32 quiet cores

At ab8956c, `bench/crowds --runs 1 --cores 0-27 --crowd-cores 28-31`, with the cluster saturated at 96,000 payments a second. It was
run three times. One run printed no table, because its 5,000 routers were not all answered within two minutes.

| crowd | share of the rate | cores that it cost |
|---|--:|--:|
| none, to show the noise | 97.1%, 96.4% | |
| log port | 96.2%, 96.9% | 0.28, 0.24 |
| store port | 98.1%, 95.7% | 0.30, 0.31 |
| SQL port | 91.6%, 89.7% | 0.40, 0.39 |
| 5,000 routers | 101.4%, 99.4% | 0.05, 0.04 |

## What is left

- A flood from a trusted address is not blocked. It costs 0.6 cores at the log port, as before, and 0.6 to 0.9 at the SQL port. Nor
  does the filter stop one from many more than 64 addresses, or one that moves between addresses in step with the blocks.
- **A client that shares the attacker's key waits behind the attacker's open connections:** 2.2 s behind 400 patient handshakes,
  where it waited 0.3 s before. About 2,000 of those, or 1,000 guesses at the same name, would outlast the 10 s allowed for a login,
  for as long as they are kept up. Open sessions are not affected. The store cannot tell the two apart, so any bound on the
  attacker's rate has this price. A router that passed on its clients' addresses would narrow it to one host.
- Guesses are bounded for each address, so an attacker with many addresses has that many times more.
