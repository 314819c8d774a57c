"""On MariaDB, if each new primary is killed before the last has started again, writes stop for longer than a lease period.

Here the third is killed before the first is started, and the lease is 0.5 s. In the control only the first is killed.

It depends on timing.
"""

from lib import CONTROL, Cluster, need, verdict

LEASE = 0.5
cluster = Cluster().create("--lease", "500ms")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
killed = []
for _ in range(1 if CONTROL else 3):
    need(cluster.seconds_until(0, "REPLACE INTO t VALUES (1)", 60) is not None, "no write between the kills")
    killed.append(cluster.primary())
    cluster.kill(f"m{killed[-1]}/store")
cluster.start(*killed, parts=["store"])
gap = cluster.seconds_until(0, "REPLACE INTO t VALUES (2)", 60)
verdict(gap is None or gap > LEASE, f"writes stopped for {'over 60' if gap is None else gap} s")
