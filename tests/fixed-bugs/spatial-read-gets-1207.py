"""On MariaDB, every plain `SELECT` through a `SPATIAL` index fails with 1207 if autocommit is on.

Expected: the stock server's rows on every member. In the control the query follows a `BEGIN`.
"""

from lib import *

stock, cluster = Stock("stock"), Cluster().create("--lease", "3s")
TABLE = "CREATE TABLE shop (id INT PRIMARY KEY, at POINT NOT NULL, SPATIAL (at)); INSERT shop SELECT seq, POINT(seq, seq) FROM seq_1_to_1000"
NEAR = (
    "BEGIN; " * CONTROL
    + "SELECT id FROM shop WHERE MBRIntersects(at, LINESTRING(POINT(1, 1), POINT(3, 3))) ORDER BY id"
)
truth = stock.sql("CREATE DATABASE d; USE d", TABLE, NEAR)
cluster.sql(TABLE)
seen = [cluster.ask(NEAR, it) for it in MEMBERS]
verdict(
    any(it != truth for it in seen),
    f"a stock server gives {truth}, and the members {seen} {getattr(run, 'message', '')}",
)
