"""The void of an `ADD PARTITION` takes a later payment that lies in an older partition.

Expected: that payment stays. With `control` a key is added instead.

It is played on request.
"""

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create("--lease", "5s")
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (10))")
for member in cluster.replicas():
    cluster.kill(f"m{member}/store")
added = "KEY (id)" if CONTROL else "PARTITION (PARTITION b VALUES LESS THAN (20))"
result = cluster.commit(f"ALTER TABLE payment ADD {added}")
paid = cluster.commit("INSERT INTO payment VALUES (1)")
said = cluster.must("dispute", "void", result - 1, "--without-dispute", "--with-dependents", "--yes")
verdict(f"at position {paid} is void" in said, said[-300:])
