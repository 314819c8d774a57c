"""A MariaDB replica that is behind says that an acknowledged database does not exist. It is held back for a second, as
by a backup.

It depends on timing.
"""

import threading
import time

from lib import CONTROL, Cluster, must, verdict

cluster = Cluster().create()
_, (replica, _) = cluster.roles()
cluster.catch_up(replica)
owner = cluster.connect(replica, user=None)
must(owner, "FLUSH TABLES WITH READ LOCK")
threading.Timer(1, owner.close).start()
cluster.sql("CREATE DATABASE shop")
time.sleep(3 if CONTROL else 0)
answer = cluster.ask("DO 0", replica, database="shop")
verdict(answer == 1049, f"after CREATE DATABASE was acknowledged, connecting to it on a replica gave {answer or 'OK'}")
