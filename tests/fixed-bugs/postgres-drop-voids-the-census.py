"""Dropping 100 unrelated tables makes a PostgreSQL member forget the lengths of all its files.

A replica crashes just after such a `DROP`, and its disk cuts an old table's file short.

Expected: it is rebuilt, as the manual says of a short file.
Seen: it serves the rest of the table as the whole. The control drops one table.
"""

import os
import time

from lib import CONTROL, verdict, wait
from pgscene import checkpoint_everywhere, data_directory, strong_read
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 10000) id", "VACUUM FREEZE ANALYZE t")
[(name,)] = cluster.sql("SELECT pg_relation_filepath('t')")
others = [f"other{it}" for it in range(100)]
cluster.sql(";".join(f"CREATE TABLE {it} (id INT)" for it in others))
checkpoint_everywhere(cluster)
time.sleep(10)
member = cluster.replicas()[0]
data = data_directory(cluster, member)
cluster.sql("DROP TABLE " + ",".join(others[:1] if CONTROL else others))
wait(lambda: not os.path.exists(f"{data}/synod_shrunk"), 1, 0.002)
cluster.kill(f"m{member}/store")
os.truncate(f"{data}/{name}", 8192)
cluster.start(member, parts=["store"])
rows = strong_read(cluster, member, "SELECT count(*) FROM t", 90)
verdict(rows not in (None, [(10000,)]), f"of 10,000 rows the member counts {rows}")
