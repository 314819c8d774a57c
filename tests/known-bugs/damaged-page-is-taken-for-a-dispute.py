"""A damaged page of a compressed table, which no scrub reads, is taken for a record that does not fit when a MariaDB member
meets it as it applies one. A sole member then stops for a ruling, though it could make its rows anew from the log.
"""

import shutil
import signal

from lib import CONTROL, WORK, Cluster, failed, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, v INT, b VARCHAR(500)) KEY_BLOCK_SIZE = 8",
    "INSERT t SELECT seq, seq, REPEAT(MD5(seq), 10) FROM seq_1_to_2000",
)
rows = f"{cluster.dir}/m1/store/engine"
cluster.kill("m1/store", signal.SIGTERM)
shutil.copytree(rows, f"{WORK}/older")
cluster.start(1, parts=["store"])
cluster.roles()
cluster.sql("UPDATE t SET v = v + 1", member=1)
cluster.kill("m1/store")
# As after a crash that loses InnoDB's last writes, the update is to be applied again.
shutil.rmtree(rows)
shutil.move(f"{WORK}/older", rows)
if not CONTROL:
    with open(f"{rows}/d/t.ibd", "r+b") as file:
        file.seek(10 * 8192 + 500)
        file.write(b"junk")
cluster.start(1, parts=["store"])


def serves():
    return not failed(cluster.ask("SELECT SUM(v) FROM t", 1, timeout=3))


def has_stopped():
    return cluster.saying("cannot apply the record at position")


wait_for("the member to serve or to stop", lambda: has_stopped() or serves(), 40)
verdict(not wait(serves, 15), f"{cluster.alarms()}; {cluster.synod('status')}")
