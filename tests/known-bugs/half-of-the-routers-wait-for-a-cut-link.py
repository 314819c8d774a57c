"""The link between two sites is cut, and the clients of one of two routers wait for as long as that lasts.

Each site has a full member and a router, and both reach a log-only member. Only the router at the replica's site has clients.
Expected: its writes go on within 20 s. In the control that site has two routers of three. It needs nftables. It is played on request.
"""

from lib import CONTROL, verdict
from routerkit import Rows, add_router, keep_asking

cluster = Rows().make("--log-only", 1, members=2, lease="3s").take_over()
cluster.make_primary(1)
far = (8, 9) if CONTROL else (9,)
for router in far:
    add_router(cluster, router)
cluster.cut([1, 0], [2, *far])
for router in far:
    keep_asking(cluster, router)
gap = cluster.seconds_until_a_write(45, member=9)
verdict(gap is None or gap > 20, f"its writes stopped for {'over 45' if gap is None else gap} s")
