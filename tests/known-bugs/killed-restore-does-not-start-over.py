"""A restore is killed while it copies the rows to the members, which is a large part of its time. Run again, it is
refused.

It depends on timing.
"""

import glob
import os
import time

from lib import CONTROL, PORT, SYNOD, WORK, Cluster, need, spawn, verdict

cluster = Cluster().create(members=1)
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, memo TEXT)", "INSERT t SELECT seq, REPEAT('x', 1000) FROM seq_1_to_50000"
)
cluster.backup("place")
cluster.remove()
restored = Cluster("restored", PORT + 50)
first = spawn(
    "first.out", SYNOD, "restore", "--from", "place", "--dir", restored.dir, "--port", restored.port, *Cluster.LOGIN
)
sign = f"{restored.dir}/synod-founding-scratch-*/*" if CONTROL else f"{restored.dir}/**/m1/store/engine"
while first.poll() is None and not glob.glob(sign, recursive=True):
    time.sleep(0.002)
first.kill()
first.wait()
need(not os.path.exists(f"{restored.dir}/admin.toml"), "it ended before it could be killed")
status, said = restored.restore("place", members=3)
verdict(status != 0, f"the second run exited with {status}: {said.splitlines()[-1].replace(WORK, '.')}")
