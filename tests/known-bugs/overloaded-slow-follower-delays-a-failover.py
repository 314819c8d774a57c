"""With one of three members at 400 ms a sync, and more log than that can take, a crash of the primary stops writes for far
longer than a few of those syncs.

The limit here is 4 s, which is ten of the slow syncs.

It depends on timing.
"""

import time

from lib import CONTROL, SYNOD, Cluster, slow_disk, slow_down, spawn, verdict

cluster = Cluster().create(engine="rowstore", log__segment_size="64MiB", env=slow_disk(0 if CONTROL else 400))
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
load = "--rate 3750 --memo-bytes 8000 --accounts 1000 --skew uniform --connections 32 --duration 100s"
spawn("load.out", SYNOD, "load", "--dir", cluster.dir, *load.split())
time.sleep(2)
slow_down(f"{cluster.dir}/m{cluster.replicas()[0]}/log")
time.sleep(15)
cluster.crash(cluster.primary())
gap = cluster.seconds_until(0, "DELETE FROM t; INSERT INTO t VALUES (1)", 60)
verdict(
    gap is None or gap > 4, f"writes stopped for {gap or 'over 60'} s, beside 3,750 payments of 8,000 bytes a second"
)
