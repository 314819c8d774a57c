"""`synod cut-over` succeeds without a write that the old server has acknowledged.

A privileged job writes with `sql_log_bin = 0` after that table was compared, and the user statistics are flushed before
the command looks again. A lock on a later table holds the comparison up meanwhile.

Expected: the command refuses, or the cluster has the row. The control flushes nothing.
"""

import os
import time

from lib import CONTROL, PORT, SYNOD, Cluster, Stock, must, spawn, succeed, verdict, wait_for

old = Stock("old", "--log-bin=binlog", "--binlog-format=ROW", port=PORT + 60)
old.sql(
    "CREATE DATABASE d",
    *[f"CREATE TABLE d.{it} (id INT PRIMARY KEY)" for it in "amz"],
    "INSERT d.m SELECT seq FROM d.seq_1_to_400000",
    "INSERT d.z VALUES (1)",
    "GRANT ALL ON *.* TO mover IDENTIFIED BY 'p' WITH GRANT OPTION",
)
cluster = Cluster()
succeed(cluster.adopt(old.backup("backup"), "--follow", "--lease", "3s", members=1))
os.environ["MYSQL_PWD"] = "p"
moving = spawn("out", SYNOD, "cut-over", "--dir", cluster.dir, "--server", f"127.0.0.1:{PORT + 60}", "--user", "mover")
reads_m = "SELECT 1 FROM information_schema.processlist WHERE user = 'mover' AND info LIKE '%MD5%`m`%'"
wait_for("the comparison of the second table", lambda: old.sql(reads_m))
with old.connect() as job:
    must(job, "LOCK TABLES d.z WRITE")
    old.sql("SET sql_log_bin = 0", "INSERT d.a VALUES (1)")
    time.sleep(0.2)
    if not CONTROL:
        old.sql("FLUSH LOCAL USER_STATISTICS")
status = moving.wait(100)
rows = cluster.sql("SELECT * FROM a")
verdict(status == 0 and not rows, f"the command ended with {status}, and the cluster has {rows}")
