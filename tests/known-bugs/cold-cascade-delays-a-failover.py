"""On MariaDB, with 3 ms for each read from the disk, a crash just after a cascade into 8,000 cold rows without a primary key
stops writes for over 10 s. In the control they have one, so that replicas read them ahead.

It is played on request.
"""

from lib import CONTROL, need, slow_disk, slow_down, with_probe

cluster = with_probe(cnf="innodb_buffer_pool_size = 16M", env=slow_disk(read_ms=3))
key = "PRIMARY KEY" if CONTROL else ""
cluster.sql(
    "CREATE TABLE parent (id INT PRIMARY KEY)",
    f"CREATE TABLE child (id INT {key}, up INT REFERENCES parent (id) ON DELETE CASCADE, body VARBINARY(7000))",
    "INSERT parent SELECT seq FROM seq_0_to_7999",
    "INSERT child SELECT seq, seq * 3571 % 8000, REPEAT('x', 7000) FROM seq_0_to_7999",
)
need(cluster.settle(60), "the replicas lag")
slow_down(cluster.dir)
cluster.sql("DELETE FROM parent", timeout=120)
cluster.judge_a_failover()
