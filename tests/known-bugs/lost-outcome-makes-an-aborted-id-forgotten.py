"""The only member's disk loses the last writes of its file of outcomes. An ID of an earlier epoch then turns from `aborted` into `forgotten`.

Expected: it stays `aborted`, since that epoch's outcomes are whole. The control loses nothing. It is played on request.
"""

import shutil
import signal

from lib import CONTROL, SHORT_LOG, WORK, Cluster, need, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1, **SHORT_LOG)
[(txn,)] = cluster.sql("SELECT synod_txn_id()")
status = lambda: (it := cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0]) != "pending" and it
cluster.restart(1)
need(wait_for("an outcome", status) == "aborted", "the unused ID has not aborted")
cluster.trim(cluster.head() + 1)
shutil.copy(path := f"{cluster.dir}/m1/log/outcomes", f"{WORK}/older")
cluster.trim(cluster.head() + 1)
for part in ("store", "log"):
    cluster.kill(f"m1/{part}", signal.SIGTERM)
if not CONTROL:
    shutil.copyfile(f"{WORK}/older", path)
cluster.start(1)
wait(lambda: status() == "forgotten", 30)
later = wait_for("an outcome", status, 90)
verdict(later != "aborted", f"the ID has read aborted, and now reads {later}")
