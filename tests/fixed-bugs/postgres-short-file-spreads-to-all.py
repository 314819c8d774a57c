"""A table's file is cut short on the PostgreSQL primary alone, and ordinary inserts follow before the store looks.

Expected: the two sound replicas keep all 10,000 old rows.
Seen: the primary makes the missing pages anew, and the replicas replay that over their sound pages. The primary is then
rebuilt from them, and the rows are gone everywhere. The control leaves the file alone.
"""

import contextlib
import os
import time

import psycopg
from lib import CONTROL, need, verdict, wait_for
from pgscene import checkpoint_everywhere, data_directory, strong_read
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE t AS SELECT generate_series(1, 10000) id", "VACUUM FREEZE ANALYZE t")
[(name,)] = cluster.sql("SELECT pg_relation_filepath('t')")
checkpoint_everywhere(cluster)
# Meanwhile the stores count the file.
time.sleep(10)
# This stands for a table that is not in the server's cache.
primary = cluster.replicas()[0]
cluster.kill(f"m{primary}/store")
cluster.start(primary, parts=["store"])
strong_read(cluster, primary, "SELECT 1")
cluster.make_primary(primary)
session = wait_for("a session", cluster.connect)
if not CONTROL:
    os.truncate(f"{data_directory(cluster, primary)}/{name}", 8192)
with contextlib.suppress(psycopg.Error):
    session.execute("INSERT INTO t SELECT generate_series(20001, 21000)")
time.sleep(15)
last = {it: strong_read(cluster, it, "SELECT count(*) FROM t WHERE id <= 10000") for it in cluster.members}
counts = {member: rows and rows[0][0] for member, rows in last.items()}
need(any(counts.values()), "no member answers")
verdict(
    set(counts.values()) - {10000, None}, f"member {primary} was the primary; of 10,000 rows the members have {counts}"
)
