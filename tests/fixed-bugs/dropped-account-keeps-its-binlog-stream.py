"""A binlog reader goes on getting every change after its right is revoked, its account dropped and its sessions killed.

Expected: the stream ends, as `KILL USER` ends it on a stock server.
Seen: it gets a row that is written 15 s later. In the control the reader has to connect again.
"""

import time

from lib import CONTROL, Cluster, Stock, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)")
cluster.sql("CREATE USER reader IDENTIFIED BY 'p'", "GRANT REPLICATION SLAVE ON *.* TO reader", user=None)
replica = Stock("replica", "--replicate-wild-do-table=d.%")
replica.sql(
    f"CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {cluster.port + 20}, MASTER_USER = 'reader',"
    " MASTER_PASSWORD = 'p', MASTER_CONNECT_RETRY = 1, MASTER_USE_GTID = slave_pos",
    "START SLAVE",
)
wait_for("the first row", lambda: replica.sql("SELECT * FROM d.t"))
cluster.sql("REVOKE REPLICATION SLAVE ON *.* FROM reader", "DROP USER reader", user=None)
for member in cluster.members:
    cluster.ask("KILL USER reader", member, user=None)
if CONTROL:
    replica.sql("STOP SLAVE", "START SLAVE")
time.sleep(15)
cluster.sql("INSERT t VALUES (2)")
got = wait(lambda: replica.sql("SELECT * FROM d.t WHERE id = 2"), 10)
verdict(got, f"the dropped account has {'got' if got else 'not got'} the later row")
