"""A store never starts again if a table has a function of Synod's beside an index on a virtual column.

Such a table can no longer be made, so this one is planted. It stands for one that an earlier build has made.
"""

import signal

from lib import CONTROL, Cluster, verdict, wait

cluster = Cluster().create(members=1)
default = "NULL" if CONTROL else "synod_role()"
cluster.plant(1, f"CREATE TABLE z (id INT KEY, n INT, v INT AS (n + 1), KEY (v), r TEXT DEFAULT ({default}))")
# The purge must have work left for the next start, so a snapshot holds it back.
reader = cluster.connect(1)
reader.query("START TRANSACTION WITH CONSISTENT SNAPSHOT")
cluster.sql("INSERT z (id, n) SELECT seq, 1 FROM seq_1_to_2000", "UPDATE z SET n = 2", "DELETE FROM z")
cluster.kill("m1/store", signal.SIGTERM)
cluster.start(1, parts=["store"])
serves = wait(lambda: cluster.role(1), 40)
verdict(not serves, "the store serves again" if serves else "the store has not started in 40 s")
