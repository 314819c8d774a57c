"""A backup has a wrong row, so a later record does not fit. A restore of a point before that record works,
but `backup verify` calls nothing restorable. In the control the row is right.

It is played on request.
"""

import re

from lib import CONTROL, PORT, Cluster, succeed, synod, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT t VALUES (1, 0)")
cluster.plant(1, f"UPDATE t SET v = {0 if CONTROL else 7}")
cluster.backup("place")
cluster.plant(1, "UPDATE t SET v = 0")
cluster.follow("place")
earlier = cluster.commit("INSERT t VALUES (2, 0)")
cluster.sql("UPDATE t SET v = 1")
cluster.wait_for_the_archive()
succeed(Cluster("restored", PORT + 50).restore("place", "--position", earlier))
_, said = synod("backup", "verify", "--from", "place")
verdict(not re.search(r"Restorable:.*\d", said), said[-500:])
