"""An administrator's account changes its own password with ALTER USER CURRENT_USER. Replicas find no such user, so both
stop, and the primary refuses all writes. A refusal counts as gone.
"""

import time

from lib import CONTROL, Cluster, run, verdict

cluster = Cluster().create()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
cluster.sql("CREATE USER dba IDENTIFIED BY 'a'", "GRANT CREATE USER ON *.* TO dba", user=None)
answer = run(
    cluster.connect(user="dba", password="a", database=None),
    f"ALTER USER {'dba' if CONTROL else 'CURRENT_USER'} IDENTIFIED BY 'b'",
)
time.sleep(6)
written = run(cluster.connect(), "INSERT t VALUES (1)")
health = cluster.status()["health"]
verdict(
    written != () or health == "unavailable",
    f"it gave {answer or 'OK'}; 6 s later a write gives {written or 'OK'}, and status says {health}",
)
