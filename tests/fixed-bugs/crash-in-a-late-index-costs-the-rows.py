"""All MariaDB members crash while they build indexes beyond a table's 42nd, and take their sound rows for damaged.

Expected: the change is lost, and every member keeps its rows.
Seen: a scrub finds a blank page of the unfinished index, and the rows are set aside. In the control the table has three indexes.

It depends on timing. It takes minutes.
"""

import os
import threading
import time

from lib import CONTROL, SHORT_LOG, verdict, wait, with_probe

cluster = with_probe(store__scrub_interval="5s", **SHORT_LOG | {"log__retention_budget": "1GiB"})
keys = ", ".join(f"KEY k{it} (small)" for it in range(2 if CONTROL else 43))
cluster.sql(
    f"CREATE TABLE t (id INT PRIMARY KEY, small TINYINT, wide VARBINARY(3000) AS (REPEAT(MD5(id), 90)), {keys})"
)
for it in range(0, 24000, 4000):
    cluster.sql(f"INSERT t (id) SELECT seq FROM seq_{it + 1}_to_{it + 4000}")
cluster.trim()
cluster.rest()
size = lambda member: os.path.getsize(f"{cluster.dir}/m{member}/store/engine/d/t.ibd")
before = {it: size(it) for it in cluster.members}
change = ("SET max_statement_time = 100", "ALTER TABLE t ADD KEY (wide), ADD KEY (small, wide), ADD KEY (wide, small)")
threading.Thread(target=cluster.script, args=change, daemon=True).start()
wait(lambda: all(size(it) > before[it] + (16 << 20) for it in cluster.members), 60, 0.002)
cluster.crash(*cluster.members)
cluster.start(*cluster.members)
time.sleep(60)
lost = cluster.saying("the rows are damaged")
verdict(
    lost, f"members {lost} gave their rows up; writes go on: {bool(wait(cluster.takes_writes, 30))}; {cluster.alarms()}"
)
