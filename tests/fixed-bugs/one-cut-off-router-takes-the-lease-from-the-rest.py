"""One cut-off router moves the lease to its site in a quiet moment. The other routers then never get a write through again.

Steps: two full members and a log-only one. Member 1, the primary, is at one site with three routers and all the writers.
Member 2 is at another, with one router whose only client is a health check. Cut those sites apart. The writers pause for 10 s.
Expected: they go on afterwards. "A primary hands over within 10 s to a member that the routers do reach" (incidents.md).
Happens: member 1 gives way, and member 2 keeps the lease though three routers of four complain of it.
With `control` the fourth router has no client. It needs nftables.
It is played on request.
"""

from routerkit import *

cluster = Rows().make("--log-only", 1, members=2, lease="3s").take_over()
cluster.make_primary(1)
for router in (7, 8, 9):
    add_router(cluster, router)
cluster.cut([1, 0, 7, 8], [2, 9])
if not CONTROL:
    keep_asking(cluster, 9)
for _ in range(10):
    need(cluster.seconds_until_a_write(5) is not None, "no write just after the cut")
    time.sleep(0.5)
time.sleep(10)
for router in (7, 8):
    keep_asking(cluster, router)
gap = cluster.seconds_until_a_write(45)
verdict(gap is None or gap > 10, f"writes stopped for {'over 45' if gap is None else gap} s; {cluster.synod('status')}")
