"""On PostgreSQL, `COPY TO` a file writes out a commit that the log never chooses.

The primary is cut off as a counter is raised. In the control that transaction stays open.
It depends on timing. It is played on request.
"""

import os
import time

from lib import CONTROL, WORK, need, read, verdict, wait, wait_for
from pgcommits import Background, cut_off, start, successor_of

cluster = start(lease="6s", relays=True)
cluster.sql("CREATE TABLE counter AS SELECT 100 n")
os.mkdir(folder := f"{WORK}/export")
os.chmod(folder, 0o777)
old = cluster.primary()
writer, exporter = cluster.connect(old), cluster.connect(old, **cluster.superuser())
writer.execute("BEGIN; UPDATE counter SET n = 5000")
cut_off(cluster, old)
Background(lambda: writer.execute("SELECT 1" if CONTROL else "COMMIT"))
time.sleep(0.5)
Background(lambda: exporter.execute(f"COPY counter TO '{folder}/counter'"))
exported = wait(lambda: read(f"{folder}/counter"), 4)
new = successor_of(cluster, old)
need(wait_for("a read", lambda: cluster.sql("SELECT n FROM counter", member=new)) == [(100,)], "the commit was chosen")
verdict(exported == "5000\n", f"the counter has never left 100, and the file has {exported!r}")
