"""A table's file is cut short under a running PostgreSQL primary, which then gives too few rows until it notices.
The control leaves the file alone.
"""

import os
import time

from lib import CONTROL, need, verdict, wait
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
[(name,)] = cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 10000) id", "SELECT pg_relation_filepath('t')")
cluster.sql("CHECKPOINT", **cluster.superuser())
# Meanwhile the store counts the file.
time.sleep(12)
if not CONTROL:
    os.truncate(cluster.file(cluster.primary(), name), 8192)
count = wait(lambda: cluster.sql("SELECT count(*) FROM t"))
verdict(need(count, "no answer") != [(10000,)], f"it counts {count[0][0]} rows of 10000")
