"""A router whose machine is lost still counts as content, so a primary that no router reaches keeps the lease.

Steps: two full members, a log-only one and two routers. One router's machine loses power. Ten seconds later member 1, the
primary, is cut off from member 2 and from the other router. Members 2 and 3 are a majority with a store, and that router reaches both.
Expected: the only router complains, so a new primary takes writes within about 10 s (the brief; guarantee 17).
The bug: the log nodes count two routers until the kernel gives the dead connection up, after a quarter of an hour. Nothing commits.
With `control` that router is killed, and its machine closes its connections. It needs nftables.
"""

from routerkit import *

cluster = Rows().make("--log-only", 1, members=2, lease="3s").take_over()
cluster.make_primary(1)
add_router(cluster, 7)
need(cluster.seconds_until_a_write(20, 7) is not None, "no write before the fault")
if not CONTROL:
    cluster.cut([7], cluster.members)
    time.sleep(4)
children[-1].kill()
time.sleep(10)
need(cluster.primary() == 1 and cluster.seconds_until_a_write(20) is not None, "no write beside the lost router")
cluster.cut([1], [0, 2])
gap = cluster.seconds_until_a_write(40)
verdict(gap is None or gap > 20, f"writes stopped for {gap or 'over 40'} s; {cluster.synod('status').splitlines()[0]}")
