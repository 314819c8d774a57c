"""On MariaDB, a schema change of a small table stops all writes for over 10 s if the primary gets little of a core.
No limit is lifted. In the control no rivals are started.

It depends on timing.
"""

import os
import threading
import time

from lib import CONTROL, Cluster, run, spawn, verdict, wait_for

RIVALS = 0 if CONTROL else 4
cluster = Cluster().create()
cluster.sql("CREATE TABLE slow (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY)")
cluster.sql("INSERT INTO slow SELECT 10000 + seq FROM seq_1_to_20000")
change = "ALTER TABLE slow ADD digest CHAR(64) AS (SHA2(REPEAT(id, 1000000), 256)) STORED"
threading.Thread(target=run, args=(cluster.connect(timeout=150), change), daemon=True).start()
copying = "SELECT tid FROM information_schema.processlist WHERE state = 'copy to tmp table'"
((changer,),) = wait_for("the change", lambda: cluster.sql(copying, user=None))
# The scheduler may share a core out among sessions first, so each rival has its own.
busy = "ulimit -t 10; while :; do :; done"
rivals = [spawn("rivals.out", "sh", "-c", busy, start_new_session=True).pid for _ in range(RIVALS)]
for task in [changer, *rivals] if rivals else []:
    os.sched_setaffinity(task, {max(os.sched_getaffinity(0))})
began = time.monotonic()
wait_for("a write", lambda: cluster.commit("REPLACE INTO t VALUES (1)"), 150)
gap = time.monotonic() - began
verdict(gap > 10, f"writes stopped for {gap:.1f} s")
