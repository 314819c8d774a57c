"""A damaged page that a MariaDB member meets as it applies a record is taken for a record that does not fit. A sole member
then stops for a ruling, though it could make its rows anew from the log. It depends on timing: the scrub may come first.
"""

from lib import CONTROL, Cluster, failed, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE t (id INT PRIMARY KEY, v INT, b VARCHAR(500))",
    "INSERT t SELECT seq, seq, REPEAT(MD5(seq), 10) FROM seq_1_to_2000",
)
cluster.restart(1)
# The crash leaves these to be applied again.
for rest in range(20):
    cluster.sql(f"UPDATE t SET v = v + 1 WHERE id % 20 = {rest}")
cluster.kill("m1/store")
if not CONTROL:
    with open(f"{cluster.dir}/m1/store/engine/d/t.ibd", "r+b") as file:
        file.seek(20 * 16384 + 5000)
        file.write(b"junk")
cluster.start(1, parts=["store"])


def serves():
    return not failed(cluster.ask("SELECT SUM(v) FROM t", 1, timeout=3))


def has_stopped():
    return cluster.saying("cannot apply the record at position")


wait_for("the member to serve or to stop", lambda: has_stopped() or serves(), 40)
verdict(not wait(serves, 15), f"{cluster.alarms()}; {cluster.synod('status')}")
