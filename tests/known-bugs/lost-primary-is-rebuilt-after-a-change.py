"""A MariaDB primary freezes when it has made a table of a partition, before it logs the result. It wakes after the failover,
and loses its rows. The control creates that table.

It is played on request.
"""

import glob
import signal

from lib import CONTROL, ambush, need, verdict, wait_for, with_probe

cluster = with_probe(env=ambush(signal.SIGSTOP))
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY LIST (id) (a VALUES IN (1), b VALUES IN (2))")
need(cluster.settle(), "the replicas lag")
first = cluster.primary()
cluster.arm(first)
change = "CREATE TABLE fatal (id INT PRIMARY KEY)" if CONTROL else "ALTER TABLE t CONVERT PARTITION a TO TABLE fatal"
cluster.ask(change, timeout=8)
need(not cluster.is_armed(first), "the primary was not frozen")
wait_for("the failover", cluster.takes_writes)
cluster.send(f"m{first}/store", signal.SIGCONT)
need(cluster.revive(), "the members do not all serve")
kept = cluster.kept(first) + glob.glob(f"{cluster.dir}/m{first}/store/retired/*")
verdict(kept, f"it has set {len(kept)} folders of rows aside; {cluster.alarms()}")
