"""`synod cut-over` accepts an old server whose replication is only stopped, and misses what that applies meanwhile.

The old server also takes a feed from another server, which a job starts and stops. The feed runs for a moment after the table
`a` has been compared, and a client reads its row on the old server.

With `restart` the feed stays stopped until the closed server is restarted, which starts it. That server then takes its writes.

Expected: the command refuses, or both have the same rows. The control leaves the feed running, which is refused.

More cases: restart
"""

import sys

from lib import CONTROL, PORT, Stock, verdict, wait, wait_for
from moving import THREE_TABLES, OldMariaDB, cut_over_around

old = OldMariaDB()
source = Stock("source", "--log-bin=binlog", "--binlog-format=ROW", port=PORT + 61)
source.sql("SET GLOBAL server_id = 8", "GRANT ALL ON *.* TO feed IDENTIFIED BY 'p'")
source.sql("CREATE DATABASE d", "CREATE TABLE d.a (id INT PRIMARY KEY)")
file, offset = source.sql("SHOW MASTER STATUS")[0][:2]
old.sql(
    *THREE_TABLES,
    f"CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {PORT + 61}, MASTER_USER = 'feed', MASTER_PASSWORD = 'p',"
    f" MASTER_LOG_FILE = '{file}', MASTER_LOG_POS = {offset}",
)
cluster = old.adopt()
if CONTROL:
    old.sql("START SLAVE")


def feed():
    source.sql("INSERT d.a VALUES (1)")
    if "restart" not in sys.argv:
        old.sql("START SLAVE")
        wait_for("the row", lambda: old.sql("SELECT * FROM d.a"))
        old.sql("STOP SLAVE")


status, said = cut_over_around(old, feed)
if status:
    verdict(False, said)
old.stop()
old.connect = lambda: old.login("mover")
old.start()
closed, moved = wait(lambda: old.sql("SELECT * FROM a"), 3) or (), cluster.sql("SELECT * FROM a")
verdict(closed != moved, f"the command succeeded; the closed server has {closed}, and the cluster has {moved}")
