"""On MariaDB, a failover after a migration of small, empty tables takes over 10 s if the replica's disk is slow.

The cluster has two stores and a log-only member. A sync takes 400 ms on the replica's store. A client makes five empty tables, one
after another, and the primary is killed.

Expected: writes within about 10 s.
What happens: each change costs the replica several syncs, the primary runs ahead, and the failover waits for all of them.
With `control` the client inserts five rows instead.
It is played on request.
"""

import time

from lib import CONTROL, Cluster, slow_disk, slow_down, verdict

cluster = Cluster().create("--lease", "3s", "--log-only", 1, members=2, env=slow_disk(sync_ms=400))
cluster.sql("CREATE TABLE probe (id INT AUTO_INCREMENT PRIMARY KEY)")
primary, (replica,) = cluster.roles()
cluster.catch_up(replica)
slow_down(f"{cluster.dir}/m{replica}/store")
began = time.monotonic()
cluster.sql(
    *("INSERT INTO probe VALUES ()" if CONTROL else f"CREATE TABLE t{n} (id INT PRIMARY KEY, v INT)" for n in range(5))
)
took = time.monotonic() - began
cluster.crash(primary)
gap = cluster.seconds_until(0, "INSERT INTO probe VALUES ()", 60)
verdict(
    gap is None or gap > 10,
    f"the statements took {took:.1f} s; writes then stopped for {'over 60' if gap is None else gap} s",
)
