"""Writes are stopped by a dispute. One of the two stopped stores goes down, and the primary restarts. It takes writes
again.
"""

import signal
import time

from lib import ACCOUNTS, CONTROL, Cluster, verdict, wait_for

cluster = Cluster().create(store__compare_interval="0s")
cluster.sql(ACCOUNTS)
primary, replicas = cluster.roles()
cluster.plant(primary, "UPDATE account SET balance = 900 WHERE id = 1")
position = cluster.commit("UPDATE account SET balance = balance + 1 WHERE id = 1")
wait_for("both replicas to stop", lambda: all(cluster.stopped_at(m, position) for m in replicas))
wait_for("writes to stop", lambda: cluster.ask("UPDATE account SET balance = balance + 1 WHERE id = 2") == 1040)
if not CONTROL:
    cluster.kill(f"m{replicas[0]}/store")
cluster.kill(f"m{primary}/store", signal.SIGTERM)
cluster.start(primary, parts=["store"])
wait_for("the primary to be back", lambda: cluster.role(primary) == "primary")
time.sleep(2)
answers = [cluster.ask("UPDATE account SET balance = balance - 10 WHERE id = 1") for _ in range(20)]
taken = answers.count(())
verdict(taken > 0, f"after the restart, {taken} of 20 payments on top of the disputed record were acknowledged")
