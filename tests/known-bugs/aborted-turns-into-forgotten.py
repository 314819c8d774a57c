"""A transaction is looked up, and is `aborted`, which is final. The log is trimmed. Two members are lost, so is the first sector
of each of the survivor's files of outcomes, and the cluster is forced. The control damages nothing.
"""

import glob
import os
import time

from lib import CONTROL, SHORT_LOG, Cluster, run, verdict, wait_for

cluster = Cluster().create(engine="rowstore", store__threads=2, **SHORT_LOG)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
session = cluster.connect(0).cursor()
for statement in ("BEGIN", "INSERT INTO t VALUES (1, 'never')", "SELECT synod_txn_id()"):
    session.execute(statement)
status = f"SELECT synod_txn_status('{session.fetchone()[0]}')"
assert cluster.sql(status) == (("aborted",),)
cluster.sql("INSERT INTO t VALUES (0, '')")
cluster.trim(5)
time.sleep(4)
cluster.crash(1, 2, 3)
files = [
    path for path in glob.glob(cluster.dir + "/m3/log/**", recursive=True) if "outcome" in path and os.path.isfile(path)
]
assert files, os.listdir(cluster.dir + "/m3/log")
for path in () if CONTROL else files:
    with open(path, "r+b") as file:
        file.write(bytes(min(512, os.path.getsize(path))))
cluster.start(3)
wait_for("the force", lambda: "goes on in epoch" in cluster.operator("member", "force", "--yes"))
assert cluster.seconds_until(3, "SELECT synod_txn_id()", 30) is not None, run.message
now = wait_for("an outcome", lambda: (it := cluster.sql(status, member=3)[0][0]) != "pending" and it, 60)
verdict(now != "aborted", f"the ID was aborted, and is now {now} (damaged: {0 if CONTROL else len(files)} files)")
