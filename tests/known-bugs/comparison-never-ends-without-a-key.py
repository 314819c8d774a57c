"""On MariaDB, `synod verify` fails on a table without a primary key that takes over 30 s to read.
The control's table has a key.

It takes minutes.
"""

from lib import CONTROL, need, slow_disk, slow_down, verdict, with_probe

cnf = "innodb_buffer_pool_size = 16M\ninnodb_read_ahead_threshold = 0"
cluster = with_probe(cnf=cnf, env=slow_disk(read_ms=15), store__compare_interval="0s")
cluster.sql(
    f"CREATE TABLE t (id INT {'PRIMARY KEY' if CONTROL else ''}, body VARBINARY(7000))",
    "INSERT t SELECT seq, REPEAT('x', 7000) FROM seq_1_to_8000",
)
need(cluster.settle(60), "the replicas lag")
slow_down(cluster.dir)
status, said = cluster.command("verify", timeout=200)
verdict(status, said[-500:])
