"""On MariaDB, with 20 ms for each sync, a crash just after a `DROP DATABASE` of 400 tables stops writes for over 10 s.
The control has 4 tables.

It is played on request.
"""

from lib import CONTROL, need, slow_disk, slow_down, with_probe

cluster = with_probe(env=slow_disk(20))
cluster.sql("CREATE DATABASE many")
cluster.sql(*[f"CREATE TABLE many.t{it} (id INT PRIMARY KEY)" for it in range(4 if CONTROL else 400)])
need(cluster.settle(60), "the replicas lag")
slow_down(cluster.dir)
cluster.sql("DROP DATABASE many", timeout=150)
cluster.judge_a_failover()
