"""On the row store, DROP TABLE is acknowledged while a dispute has stopped all writes.

It plants the wrong row by changing the memory of the primary, so it must be allowed to trace its own processes.
"""

import time

from lib import CONTROL, Cluster, replace_in_memory, verdict, wait_for

cluster = Cluster().create(engine="rowstore", store__compare_interval="0s", store__flush_interval="1h")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, note VARCHAR(40)); CREATE TABLE other (id INT PRIMARY KEY)")
cluster.sql("INSERT INTO t VALUES (1, 0, 'the right note')")
primary, replicas = cluster.roles()
time.sleep(1)
replace_in_memory(cluster.pid(f"m{primary}/store"), b"the right note", b"the wrong note")
position = cluster.commit("UPDATE t SET n = 1 WHERE id = 1")
wait_for("both replicas to stop", lambda: all(cluster.stopped_at(m, position) for m in replicas))
wait_for("writes to stop", lambda: cluster.ask(f"INSERT INTO other VALUES ({time.time_ns() % 10**9})") == 1040)
dropped = cluster.ask("CREATE TABLE third (id INT PRIMARY KEY)" if CONTROL else "DROP TABLE other")
verdict(dropped == (), f"while inserts get 1040, the schema change gave {dropped or 'OK'}")
