"""On the row store, a member that has passed over a void record never scrubs its rows again, until it restarts.

It plants the wrong row by changing the memory of the primary, so it must be allowed to trace its own processes.
"""

import re
import time
from urllib.request import urlopen

from lib import CONTROL, PORT, Cluster, replace_in_memory, verdict, wait_for

settings = dict(store__compare_interval="0s", store__scrub_interval="1s")
cluster = Cluster().create(engine="rowstore", **settings)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, note VARCHAR(40))")
cluster.sql("INSERT INTO t VALUES (1, 0, 'the right note'); UPDATE t SET n = 1 WHERE id = 1")
primary, replicas = cluster.roles()
time.sleep(1)
if not CONTROL:
    replace_in_memory(cluster.pid(f"m{primary}/store"), b"the right note", b"the wrong note")
    position = cluster.commit("UPDATE t SET n = 2 WHERE id = 1")
    wait_for("both replicas to stop", lambda: all(cluster.stopped_at(m, position) for m in replicas))
    wait_for("the void", lambda: "is void" in cluster.synod("dispute", "void", position, "--yes"))
    cluster.roles()
metrics = lambda member: urlopen(f"http://127.0.0.1:{PORT + 40 + member}/metrics").read().decode()
scrubs = lambda: [int(re.search(r"\nsynod_store_scrubs_total (\d+)", metrics(m)).group(1)) for m in replicas]
before = scrubs()
time.sleep(8)
after = scrubs()
verdict(
    any(a == b for a, b in zip(before, after)),
    f"in eight intervals the former replicas' scrubs went from {before} to {after}",
)
