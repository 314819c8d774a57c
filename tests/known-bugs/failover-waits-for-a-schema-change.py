"""On MariaDB, a crash of the primary just after a schema change that took it over 10 s stops writes for as long again.
The change must be one that is not built beside the log, and the session must have lifted its time limit.
In the control the table has few rows.

It depends on timing.
"""

import time

from lib import CONTROL, Cluster, verdict

COSTLY = "SHA2(REPEAT(id, 1000000), 256)"
cluster = Cluster().create()
cluster.sql("CREATE TABLE slow (id INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY)")
began = time.monotonic()
cluster.sql(f"SELECT MAX({COSTLY}) FROM (SELECT 10000 + seq AS id FROM seq_1_to_50) AS sample")
rows = 1 if CONTROL else int(50 * 14 / (time.monotonic() - began))
cluster.sql(f"INSERT INTO slow SELECT 10000 + seq FROM seq_1_to_{rows}")
change = f"ALTER TABLE slow ADD digest CHAR(64) AS ({COSTLY}) STORED, LOCK = EXCLUSIVE"
cluster.sql("SET max_statement_time = 3600", change, timeout=100)
cluster.crash(cluster.primary())
gap = cluster.seconds_until(0, "REPLACE INTO t VALUES (1)", 60)
verdict(gap is None or gap > 10, f"writes stopped for {'over 60' if gap is None else gap} s")
