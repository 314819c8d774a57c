"""A MariaDB store that starts while its disk is full sleeps for a minute, and says nothing, though room is made at
once.

It depends on timing.
"""

import contextlib
import os
import time

from lib import CONTROL, SYNOD, Cluster, small_disk, spawn, verdict

disk = small_disk("disk", "600M")
cluster = Cluster("disk/c").create(members=1, store__disk_reserve="8MiB", log__disk_reserve="8MiB")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
cluster.kill("m1/store")
with contextlib.suppress(OSError), open(disk + "/filler", "wb", buffering=0) as filler:
    while not CONTROL:
        filler.write(bytes(1 << 20))
spawn("store.out", SYNOD, "store", "--config", cluster.config(1))
time.sleep(5)
os.remove(disk + "/filler")
# A process may rightly have ended with an error. This starts only those.
cluster.synod("up", timeout=5)
took = cluster.seconds_until(1, "REPLACE INTO t VALUES (1)", 25)
verdict(took is None, f"seconds until the store took a write, once its disk had room: {took or 'over 25'}")
