"""Member 3's links carry 2 MB/s, which is ample for the usual load. Members 1 and 2 choose a burst of 30 MB, and then
the primary crashes. Member 2 has everything, and needs only member 3's vote. In the control there is no burst.

It depends on timing.
"""

import time

from lib import CONTROL, Cluster, verdict

cluster = Cluster().create(engine="rowstore", store__threads=2, relays=True)
cluster.make_primary(1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v LONGTEXT)", "INSERT INTO t VALUES (0, '')", member=1)
for link in cluster.links_of(3):
    link.bytes_per_second = 2e6
if not CONTROL:
    cluster.sql(*[f"INSERT INTO t VALUES ({id}, '{'x' * 100_000}')" for id in range(1, 300)], timeout=60, member=1)
time.sleep(0.3)
assert cluster.status()["primary"] == 1, "the primary has changed"
cluster.crash(1)
took = cluster.seconds_until(0, "UPDATE t SET v = 'y' WHERE id = 0", 60)
verdict(took is None or took > 5, f"seconds from the primary's crash to the next write: {took}")
