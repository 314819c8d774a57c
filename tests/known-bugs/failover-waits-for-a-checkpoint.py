"""On MariaDB, the primary's store is killed while the only other store with rows has paused to make a checkpoint.
Writes must resume within the lease of one second. The copying tool stands still for 3 s, as on a slow disk. In the
control it does so before the pause.

It depends on timing.
"""

import os
import signal
import threading

from lib import ACCOUNTS, CONTROL, SHORT_LOG, Cluster, need, read, verdict, wait

cluster = Cluster().create(**SHORT_LOG)
cluster.sql(ACCOUNTS, "CREATE TABLE probe (id INT PRIMARY KEY)")
cluster.trim()
primary, (empty, donor) = cluster.roles()
cluster.kill(f"m{empty}/store")
cluster.lose_rows(empty)
cluster.start(empty, parts=["store"])
is_tool = lambda words: words.split("\0")[0].endswith("backup") and f"{cluster.dir}/m{donor}" in words
find = lambda: [pid for pid in os.listdir("/proc") if pid.isdigit() and is_tool(read(f"/proc/{pid}/cmdline"))]
need(tools := wait(find, 60, pause=0.002), "the other replica made no checkpoint")
need(CONTROL or wait(lambda: "Provider paused" in cluster.output(donor), 60, pause=0.002), "it did not pause")
os.kill(int(tools[0]), signal.SIGSTOP)
threading.Timer(3, os.kill, [int(tools[0]), signal.SIGCONT]).start()
cluster.sql("INSERT INTO probe VALUES (1)")
cluster.kill(f"m{primary}/store")
gap = cluster.seconds_until(0, "REPLACE INTO probe VALUES (2)", 60)
verdict(gap is None or gap > 1.1, f"writes stopped for {'over 60' if gap is None else gap} s")
