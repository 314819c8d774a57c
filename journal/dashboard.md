# The dashboard

**The problem.** `synod fleet status` says how 200 clusters are now. It cannot say what happened a minute ago, and that is
an operator's first question. All timings here are from a 32-core machine with a load average of 50 to 60.

## Where a failover's cause and gap come from

| source | why not, or why |
|---|---|
| the dashboard's own polls | A crash is over in 10 to 50 ms, and polls are a second apart. They see no cause, and nothing from before they began |
| commit times in the log | They are from two machines' clocks, have no cause, and are trimmed |
| a cause in the epoch record | It would last. But the new leader writes it, and does not know the cause: only the former primary's log node does. It would also change a stored format for the sake of a display |
| **each log node's memory** | Taken: its last 16, in its status. One monotonic clock measures each gap, and the core needs only a getter |

Only the last was built. Its accounts differ, so [they are merged](../crates/tools/dashboard/src/failovers.rs): the cause is
the former primary's if it can still say, and the gap is the next primary's. Three things would have been wrong:

- **The time without a lease is not the gap.** After a freeze the lease lasts for most of the outage, and the election takes
  milliseconds. So the gap starts at the last renewal or commit.
- **A log node that wakes from a freeze blames its store,** since what it finds is a lease that was not renewed. It now looks
  first at how long ago it last ran.
- **An election adopts the former primary's transactions,** which are then chosen in its epoch. They are no sign of its life.

We checked the figures against a client, `synod load` at 755 payments a second, once each:

| the primary is | gap | between commits | the client's longest pause |
|---|--:|--:|--:|
| frozen | 570 ms | 630 ms | 632 ms |
| killed | 49 ms | 84 ms | 87 ms |

The gap alone would have flattered us, by the time that clients take to come back. The time between commits alone is
meaningless on an idle cluster. So the page has both. The price of memory is that a restart of every log node forgets all.

## What polling costs

A status cost two TLS handshakes for each member. We ran 20 pollers against an idle cluster of three for 10 s, twice, and
divided the members' extra CPU time by the polls:

| | CPU of a member for one poll |
|---|--:|
| new connections, as `synod status --watch` makes | 4.3 ms, 4.3 ms |
| kept connections | 0.31 ms, 0.22 ms |

An idle member uses about 5 ms a second, so the first would nearly double it. A store now answers again on the same
connection. `fleet status` saves its handshakes by asking only the leader, but that would give the page no disks, no
certificates and no second account of a failover.

With 200 clusters and 1,596 processes, the members' total was 55.8 and 49.5 CPU seconds in 15 s without the dashboard, and
55.8 and 47.0 with it: the cost is lost in the noise. The dashboard took a tenth of a core and 64 MiB, in its first half minute.
The fleet's JSON was 66 KB, and took 7 ms.

## The page asks, and the server does not push

We had [expected](libraries.md) to stream events, and to need an exception from the HTTP server's limit of 10 s for a
connection. A request a second needs none, so the dashboard shares the metrics port's accept loop and its bounds. It also
makes a dead dashboard plain to the page, where a silent stream looks like a quiet fleet.

There is no JavaScript library, since it would have to be copied into the repository or fetched by a second package manager.
Drawing three plots takes 45 lines. The page builds elements and never parses HTML, and its content security policy makes
the browser enforce that. So there is no escaping to forget.

## Who may look

- **Loopback is not enough by itself.** A web site can rebind its name to 127.0.0.1, so without a login the `Host` must be loopback.
- **A login needs TLS,** unless the operator says that a proxy has it.
- **Wrong passwords are not slowed.** A delay for each connection does nothing against many connections, and a shared limit lets
  a stranger lock operators out during an incident. The password must have 16 characters instead.

## The test

Chromium is driven through its DevTools pipe, which takes about 100 lines and no driver or port. The test reads the page's text,
and fails on any exception, any breach of the policy, and any request to another address.
