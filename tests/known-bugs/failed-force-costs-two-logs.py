"""Of five members, 3 and 4 hold one transaction that was never chosen, and 3, 4 and 5 go down. `synod member force`
fails, because 1 and 2 lose their link. So the operator brings the three back, and nothing was ever given up. Nobody
should set a log aside. The control makes no attempt.

It depends on timing.
"""

import glob
import os
import time

import pymysql
from lib import CONTROL, Cluster, Link, run, verdict, wait_for

cluster = Cluster().create("--no-tls", engine="rowstore", store__threads=2, members=5, relays=True)
cluster.make_primary(3)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
time.sleep(2)
session = cluster.connect(3, timeout=0.5)
cut = cluster.links_of(3, 1, 2, 5) + cluster.links_of(4, 1, 2, 5) + cluster.links_of(1, 2)
for link in cut:
    link.cut()
cluster.crash(5)
try:
    session.cursor().execute("INSERT INTO t VALUES (2)")
except pymysql.MySQLError:
    pass
cluster.crash(3, 4)
# The source can still ask who the other is, as if the link failed just after that.
for link in cluster.links_of(1, 2):
    link.refuses = Link.FOR_PEERS
    link.cut(False)
if not CONTROL:
    said = cluster.operator("member", "force", "--yes")
    assert "did not all agree" in said, said
time.sleep(3)
for link in cut:
    link.refuses = None
    link.cut(False)
cluster.start(5)
assert cluster.seconds_until(0, "INSERT INTO t VALUES (3)", 30) is not None, run.message
cluster.start(3, 4)
wait_for("all to be well", lambda: cluster.synod("status").startswith("healthy"), 60)
aside = [os.path.relpath(path, cluster.dir) for path in sorted(glob.glob(cluster.dir + "/m*/*/diverged-*"))]
verdict(
    aside,
    f"the cluster is in epoch {cluster.status()['epoch']}, has {cluster.sql('SELECT id FROM t')}, and has set aside {aside}",
)
