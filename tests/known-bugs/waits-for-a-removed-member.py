"""Member 5 of five is removed, and the command says that it is out. Then the power fails, and all four members come
back with their disks unharmed. Writes must resume by themselves. In the control the power fails three seconds later.

It depends on timing.
"""

import time

from lib import CONTROL, Cluster, verdict

removed, rebooted = 5, [1, 2, 3, 4]
cluster = Cluster().create(engine="rowstore", store__threads=2, store__flush_interval="1s", members=removed)
cluster.make_primary(1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 0)", member=1)
cluster.crash(removed)
time.sleep(3)
said = cluster.must("member", "remove", removed)
assert "is out of the cluster" in said, said
time.sleep(3 if CONTROL else 0)
cluster.power_off(*rebooted)
cluster.start(*rebooted)
took = cluster.seconds_until(0, "UPDATE t SET v = v + 1 WHERE id = 1", 25)
status = cluster.synod("status")
print(status)
waiting = status.count(f"until it has heard from member {removed}")
verdict(
    took is None,
    f"a write after {took} s"
    if took is not None
    else f"no write in 25 s with every member up; {waiting} of them wait for the removed member {removed}",
)
