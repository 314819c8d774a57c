"""One replica cannot read a table. `synod status` says so, and `synod fleet status` says healthy."""

import json
import os
import shutil
import signal
import time

from lib import CONTROL, WORK, Cluster, synod, verdict, wait, write

cluster = Cluster().create()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)")
replica = min({1, 2, 3} - {cluster.primary()})
cluster.sql("SELECT * FROM t", member=replica)
cluster.kill(f"m{replica}/store", signal.SIGTERM)
if not CONTROL:
    # InnoDB opens no table whose file it finds in two places.
    folder = f"{cluster.dir}/m{replica}/store/engine/d"
    os.makedirs(f"{WORK}/far/d")
    write(f"{folder}/t.isl", shutil.copy(f"{folder}/t.ibd", f"{WORK}/far/d"))
cluster.up()
is_unreadable = wait(lambda: any(it["unreadable"] for it in cluster.status()["members"]), 15)
time.sleep(3)
health, fleet = (
    cluster.status()["health"],
    json.loads(synod("fleet", "status", "--json", "--dir", WORK)[1])[0]["health"],
)
verdict(is_unreadable and fleet == "healthy" != health, f"status says {health}, and fleet status {fleet}")
