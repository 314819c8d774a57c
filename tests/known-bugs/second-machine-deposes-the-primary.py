"""Member 1 is the primary, and preferred. A former machine of member 1, with an earlier disk of its own, is switched on
by mistake. It has no vote, so it should disturb nobody. In the control it is not started.

It depends on timing.
"""

import os
import subprocess
import time

from lib import CONTROL, PORT, SYNOD, WORK, Cluster, read, spawn, verdict, wait_for, write

cluster = Cluster().create(engine="rowstore", store__threads=2)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
# The former machine: a copy of the folder that has run once, at ports of its own, and is then powered off.
cluster.crash(1)
former = WORK + "/former"
subprocess.run(["cp", "-a", cluster.dir + "/m1", former], check=True)
text = read(former + "/synod.toml")
for key, offset in (("listen", 11), ("metrics", 31)):
    text = text.replace(f'{key} = "127.0.0.1:{PORT + offset}"', f'{key} = "127.0.0.1:{PORT + offset + 50}"')
write(former + "/synod.toml", text)
first = spawn(former + "/first.out", SYNOD, "log", "--config", former + "/synod.toml")
wait_for("the copy to start", lambda: "listens on" in read(former + "/first.out"))
time.sleep(1)
first.kill()
first.wait()
cluster.power_off(1)
cluster.start(1)
cluster.must("member", "wait", 1, "--timeout", "40s")
cluster.must("member", "prefer", 1)
cluster.make_primary(1)

for receipt in cluster.receipts(1):  # another machine has none
    os.remove(receipt)
leases = lambda: sum(cluster.output(member, "log").count("granted the lease") for member in (1, 2, 3))
before = leases()
if not CONTROL:
    spawn(former + "/second.out", SYNOD, "log", "--config", former + "/synod.toml")
time.sleep(30)
failovers, status = leases() - before, cluster.synod("status")
print(status)
verdict(failovers >= 2, f"{failovers} changes of primary in 30 s with all three members healthy")
