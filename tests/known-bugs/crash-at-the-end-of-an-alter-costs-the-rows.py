"""A MariaDB store is killed when an `ALTER TABLE` has renamed a table that has a foreign key, and before it has noted that.
Its rows are whole, and it gives them up. The control's table has no foreign key.
"""

import signal

from lib import CONTROL, Cluster, ambush, failed, need, verdict, wait_for

cluster = Cluster().create("--lease", "3s", members=1, env=ambush(signal.SIGKILL))
cluster.arm(1)
key = "" if CONTROL else "REFERENCES parent (id)"
cluster.sql("CREATE TABLE parent (id INT PRIMARY KEY)", f"CREATE TABLE child (id INT PRIMARY KEY {key})")
need(failed(cluster.ask("ALTER TABLE child RENAME TO fatal")), "the store was not killed")
cluster.kill("m1/store")
cluster.start(1, parts=["store"])
wait_for("the member to serve", lambda: cluster.alarms() or cluster.role(1))
verdict(cluster.saying("the rows are damaged"), cluster.alarms())
