"""A place is copied while it is in use, with the catalog first, as docs/backups.md says. `verify` fails on the copy,
and a restore of all of it is refused. If the page gets another recipe, change this script to follow it.
"""

import os
import time

from lib import CONTROL, PORT, WORK, Cluster, command, succeed, synod, verdict

cluster = Cluster().create(engine="rowstore", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
cluster.follow("place")
cluster.backup("place")
cluster.sql("INSERT INTO t VALUES (0)")
time.sleep(1)
os.mkdir(f"{WORK}/copy")
succeed(command("cp", "place/catalog", "place/catalog-copy", "copy"))
for row in range(1, 1 if CONTROL else 5):
    cluster.sql(f"INSERT INTO t VALUES ({row})")
    time.sleep(0.5)
succeed(command("cp", "-r", "place/backups", "place/log", "copy"))
verified, restored = synod("backup", "verify", "--from", "copy")[0], Cluster("restored", PORT + 50).restore("copy")[0]
verdict(verified or restored, f"on the copy, verify exits with {verified}, and a restore with {restored}")
