"""Small payments alternate with large rows of another table, and the log is trimmed among them. `synod tail` must print
every payment that the log still holds. The control goes on to the next 128th position.

It depends on timing.
"""

import json
import os
import subprocess
import time

from lib import CONTROL, SHORT_LOG, SYNOD, Cluster, verdict, wait_for

cluster = Cluster().create(engine="rowstore", store__threads=2, members=1, **SHORT_LOG)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE big (id INT PRIMARY KEY, v TEXT)")
payments = []
for id in range(50):
    payments.append(cluster.sql(f"INSERT INTO t VALUES ({id})", "SELECT synod_last_commit()")[0][0])
    cluster.sql(f"INSERT INTO big VALUES ({id}, '{os.urandom(10000).hex()}')")
if CONTROL:
    cluster.sql(*[f"INSERT INTO t VALUES ({id})" for id in range(100, 140)])
wait_for("trimming", lambda: "is trimmed" in cluster.synod("tail", "--from", payments[1]))
time.sleep(3)
assert "is trimmed" not in cluster.synod("tail", "--from", payments[-1] + 1)
done = subprocess.run([SYNOD, "tail", "--dir", cluster.dir], capture_output=True, text=True, timeout=30, check=False)
printed = [json.loads(line)["position"] for line in done.stdout.splitlines()]
skipped = [position for position in payments if position > printed[0] and position not in printed]
verdict(
    skipped,
    f"tail printed from {printed[0]} to {printed[-1]}, left out {skipped}, and exited with {done.returncode}. "
    f"From {payments[-1]} it says: {cluster.synod('tail', '--from', payments[-1]).strip()[:110]}",
)
