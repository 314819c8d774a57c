"""A member that has been without a majority for 8 s gives the answers by which Galera's health checks and proxies know
a good node.
"""

import time

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create()
member = cluster.primary()
for other in () if CONTROL else {1, 2, 3} - {member}:
    cluster.kill(f"m{other}/store")
    cluster.kill(f"m{other}/log")
time.sleep(8)
seen = dict(
    cluster.sql(
        "SET wsrep_sync_wait = 0",
        "SHOW STATUS WHERE variable_name IN ('wsrep_cluster_status', 'wsrep_ready')",
        member=member,
        user=None,
    )
)
health = cluster.status()["health"]
verdict(
    health == "unavailable" and seen.get("wsrep_cluster_status") == "Primary",
    f"the cluster is {health}, and the member says {seen}",
)
