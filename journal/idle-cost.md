# What an idle member costs, and how 200 clusters fit on one machine

**The target:** an idle member takes at most 1% of a core and 64 MB, and `fleet status` answers within 2 s.
Unless it says otherwise, a figure is from `bench/fleet-cost` on one 32-core VM that others kept busy (load average 50 to 160), with TLS,
and clusters of 3, 4 and 5 in turn.

## CPU is wake-ups

Memory was never a problem: 49 MB resident, of which 8 MB is the member's own and the rest is the shared binary.
CPU was. Per-thread scheduler counts showed 50 to 130 µs for each wake-up on this VM, and nearly no other cost. The
mean hid the miss: the dearest member is always the primary of five, which hears four answers to every beat.

| version | members | mean | dearest |
|---|--:|--:|--:|
| first (6039a53) | 799 | 0.85% | 1.60% |
| history's tasks sleep instead of polling (dcd9e32) | 48 | 0.86% | 1.62% |
| that, with ten beats and renewals a period instead of twenty (tried, not kept) | 48 | 0.66% | 1.04% |
| ten only while idle, and five store reports instead of ten (a19782d) | 48 | 0.55% | 0.95% |
| the same | 799 | 0.44% | 0.80% |
| the same, on 8 cores of its own, twice | 799 | 0.46%, 0.50% | 0.85%, 0.95% |

The 48-member runs were made side by side with the second row's build, which gave 1.62% and 1.69%. Compare across
sizes with care: a wake-up is cheaper on a core that is awake already, which is probably why the second row shows
no gain over the first although 25 wake-ups a second had gone (36 members of the first version cost 1.09% and 1.92%).

Halving the pace for good was the simple way, but a leader gives up after half a period of silence, and a stall of
300 ms plus one lost packet needs the slack that frequent beats give. So the pace drops only while nothing is being
committed, when a needless failover would hurt nobody. Letting idle clusters fall silent altogether was only reasoned
about: the first write after a quiet spell would then have to find out that the primary is dead, and wait for that.

## `fleet status` failed at first, because of a default

With 200 healthy clusters it called 125 to 151 of them unavailable: most of 1,600 handshakes missed its deadline.
The guess was the busy machine. A profile showed 75% of the time in P-384 arithmetic, the certificate library's
default curve, at 4 ms of CPU for each end of a handshake. With P-256 (590e8c4) the command's CPU per connection fell
from 4.3 to 1.7 ms, and 200 clusters took 0.55 to 0.60 s. Clients that reconnect over TLS after a failover pay the
same handshake.

That was not the end, though it looked like it on 32 cores. On 8 cores, half of them taken by the idle fleet, four
runs in five again showed 91 to 133 clusters as unavailable. The handshakes had to go, not get cheaper. A leader
already knows which members could take over, so now it is asked first, and only a cluster that it cannot vouch for
is surveyed (52137a2): at most two handshakes for a cluster instead of about eight, 0.9 s of CPU instead of 2.8 s,
and the right answer eight times in eight, in 0.5 to 0.7 s when no member is frozen.

A resident daemon with open connections was only reasoned about. It would be one more thing to run and to trust.

## Two more that only scale showed

- 800 empty stores took 3.3 GB, nearly all of it RocksDB's 4 MiB preallocated manifest. Now 180 MB (e9645e6).
- Threads count against `pid_max`, which is 32,768 on many machines. A member has 22 and a router 7, so the fleet
  has 19,000. A thread for each core in each process would not have started.
