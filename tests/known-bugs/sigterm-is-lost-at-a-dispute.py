"""A MariaDB store is told to stop just after a record has failed on it. It starts over instead, and goes on running.

It depends on timing.
"""

import signal
import time

from lib import ACCOUNTS, CONTROL, Cluster, verdict, wait_for

cluster = Cluster().create("--lease", "3s", store__compare_interval="0s")
cluster.sql(ACCOUNTS)
_, (member, _) = cluster.roles()
cluster.plant(member, "UPDATE account SET balance = 900 WHERE id = 1")
if not CONTROL:
    cluster.sql("UPDATE account SET balance = balance + 1 WHERE id = 1")
    wait_for("the record to fail", lambda: "trying the records again" in cluster.output(member))
cluster.send(f"m{member}/store", signal.SIGTERM)
time.sleep(25)
runs = cluster.pid(f"m{member}/store")
verdict(runs, f"25 s after SIGTERM the store {f'runs, as a {cluster.role(member)}' if runs else 'has ended'}")
