# A primary that was cut off from the routers kept the lease

**Found by** an independent test of the log.

**Problem.** The routers lost the way to the primary's whole machine, while the members reached each other. No write succeeded for as long as that lasted, and status said healthy.

**Cause.** A router complains to every log node, but only the leader listened. That is the one node which such a router cannot tell.

**Fix.** A follower passes its routers' complaints on with its acknowledgements, and the leader weighs all accounts. It sends counts and not shares: the one router that a
follower may have is not "most routers" if another log node has five.

**Cost.** An added field, which is sent only while a router complains. An older member drops it, so the fault is noticed once the leader and one follower are upgraded.

**Tests.** `fixed-bugs/primary-cut-off-from-the-routers-keeps-the-lease.py`, and the simulator's seeds from 2.6 x 10^11 on.

## An independent test of the fix

One router that reached only a standby complained of every voter. None counted as a successor, so a sick or barred primary stayed, and status said `unavailable` while idle.

The leader now compares counts. A successor will do if no more routers complain of it than of the primary, and a handover for the routers' sake needs one with fewer.
A minority of routers makes status say `unavailable` only if the leader hears them itself. The script is `fixed-bugs/far-router-blocks-every-handover.py`.
