"""On MariaDB, with 20 ms for each sync, a crash just after the creation of a table with 400 partitions stops writes for
over 10 s. The control has 4 partitions.

It is played on request.
"""

from lib import CONTROL, slow_disk, slow_down, with_probe

cluster = with_probe(env=slow_disk(20))
slow_down(cluster.dir)
partitions = 4 if CONTROL else 400
cluster.sql(f"CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS {partitions}", timeout=150)
cluster.judge_a_failover()
