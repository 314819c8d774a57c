# One cut link between two sites stopped all writes

**Found by** an independent test of the log.

**Problem.** The primary's site lost its link to the site with the other store and the routers. Both reached a third site, whose member was log-only or barred. Writes stopped for as long as the cut lasted.

**Cause.** The third member honoured the lease, so the sound store's probes were never granted. The leader [heard no complaint](primary-cut-off-from-the-routers-keeps-the-lease.md), and it hands over only to a ready peer that it hears.

**Fix.** The complaints now reach it, which moves the lease to a barred member. If there is no successor at all, it *gives way* to a full member that it does not hear, that a majority reaches, and of which no router complains.
It ends its lease, and does not stand for four periods. Its last heartbeat asks the same of every member that routers complain of. Otherwise a second store at its site would win, being up to date.
If that was in vain, it waits twice as long the next time, since it may have a few clients left.

The first version failed in the simulator (seed 260000000088). The new leader had a hole in its log, and asked the two members beyond the cut for it first, which took 2 s each. By then one of them had taken the lease back.
A new leader now asks the member whose log it has adopted first. A follower met the same (seed 260000000512), so members that routers cannot reach are asked late.

**Cost.** An added field in one heartbeat. Clients that still reach the old primary wait for up to four periods, if the other store turns out not to be ready. Clients without a router still cannot report the fault.

**Tests.** `fixed-bugs/cut-between-two-sites-stops-writes.py`. The simulator's seeds from 2.6 x 10^11 on cut two sites apart for good, in five layouts, with a router at one of them.

## An independent test of the fix

The first version stopped writes in three new ways. The simulator's one router could not show the first two.

| What happened | The rule now | Script in `fixed-bugs` |
|---|---|---|
| A primary gave way to a frozen or empty store, and never got the lease back | A pong says what the sender's store could do, and followers pass that on. A primary gives way only to a store that would take the lease | `primary-gives-way-to-a-store-that-cannot-serve.py` |
| One router drew the lease to its site in a quiet moment, and its complaint barred the way back | A primary gives way only if most routers complain of it, and fewer of the other | `one-cut-off-router-takes-the-lease-from-the-rest.py` |
| A member stood back for four periods, though its successor had died | It stops when it hears of a lease in a later epoch | `stood-back-member-cannot-take-over.py` |

The cost is two more added fields. Nobody gives way to an older build, whose pong says nothing. If half of the routers or more are at the primary's site, it stays, and the clients of the others wait for the link.
A member whose successor dies before one heartbeat has arrived still waits out its four periods. Status can say healthy that early, so the third script waits until the member follows.
