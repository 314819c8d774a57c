"""Member 3's chosen entries contradict those of the other two, which were rolled back. It must stop and say so, as it
does in the control, where only its processes are restarted. Here its machine is rebooted.

Only member 3 leads before the rollback, since an epoch that is opened twice would be told by its nonce.
It depends on timing.
"""

import os
import re
import shutil
import time

from lib import CONTROL, WORK, Cluster, verdict, wait_for

cluster = Cluster().create(engine="rowstore", store__threads=2)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
cluster.must("member", "prefer", 3)
cluster.make_primary(3)
time.sleep(2)
cluster.power_off(1, 2)
for member in (1, 2):
    shutil.copytree(f"{cluster.dir}/m{member}", f"{WORK}/snapshot-{member}")


def roll_back(member):
    """As from a block-level snapshot, so the log's files keep their inodes."""
    old, now = f"{WORK}/snapshot-{member}", f"{cluster.dir}/m{member}"
    shutil.rmtree(now + "/store")
    shutil.copytree(old + "/store", now + "/store")
    for file in set(os.listdir(now + "/log")) - set(os.listdir(old + "/log")):
        os.remove(f"{now}/log/{file}")
    for file in os.listdir(old + "/log"):
        shutil.copyfile(f"{old}/log/{file}", f"{now}/log/{file}")


def vouch_and_go_on():
    cluster.start(1)
    cluster.start(2, parts=["log"])
    wait_for("both to survey", lambda: cluster.synod("status").count("cannot tell whether its disk is old") == 2)
    cluster.must("member", "vouch")
    wait_for("a primary", lambda: cluster.sql("SELECT synod_txn_id()", member=1))
    cluster.start(2, parts=["store"])


def fail_over():
    cluster.crash(1, 2)
    cluster.start(1, 2)
    wait_for("a primary", lambda: cluster.sql("SELECT synod_txn_id()"))


cluster.start(1, 2)
cluster.roles()
cluster.sql("INSERT INTO t VALUES (1, 'payment')", member=3)
wait_for("member 3 to apply", lambda: cluster.sql("SELECT v FROM t", member=3))
time.sleep(3)
cluster.crash(3)
cluster.power_off(1, 2)
roll_back(1)
roll_back(2)
vouch_and_go_on()
fail_over()
cluster.sql(*[f"INSERT INTO t VALUES ({key}, '{os.urandom(5000).hex()}')" for key in range(2, 200)])
fail_over()
if not CONTROL:
    cluster.power_off(3)
cluster.start(3)
began = time.monotonic()
while time.monotonic() - began < 25 and not os.path.exists(cluster.dir + "/m3/log/contradicted"):
    time.sleep(0.2)
has_stopped = os.path.exists(cluster.dir + "/m3/log/contradicted")
time.sleep(1)
status = cluster.synod("status")
print(status)
verdict(
    not has_stopped,
    "member 3 has stopped, and says why"
    if has_stopped
    else "after 25 s nothing tells of the difference; status says: "
    + " ".join(re.findall(r"^Member 3.*", status, re.MULTILINE)),
)
