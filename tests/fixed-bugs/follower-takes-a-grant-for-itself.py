"""An account of the old server grants a right to `CURRENT_USER`, and `synod follow` gives it to its own account.
The control names the account.
"""

import os

from lib import CONTROL, PORT, SYNOD, WORK, Cluster, Stock, connect, must, need, read, spawn, succeed, verdict, wait

old = Stock("old", "--log-bin=binlog", "--binlog-format=ROW", port=PORT + 60)
old.sql("CREATE DATABASE d", "GRANT ALL ON *.* TO mover IDENTIFIED BY 'p', boss IDENTIFIED BY 'p' WITH GRANT OPTION")
cluster = Cluster()
succeed(cluster.adopt(old.backup("backup"), "--follow", "--lease", "3s", members=1))
with connect(host="127.0.0.1", port=PORT + 60, user="boss", password="p") as boss:
    must(
        boss, f"GRANT SELECT ON d.* TO {'boss' if CONTROL else 'CURRENT_USER'}", "CREATE TABLE d.t (id INT PRIMARY KEY)"
    )
server = ("--server", f"127.0.0.1:{PORT + 60}", "--user", "mover")
spawn("follow.out", SYNOD, "follow", "--dir", cluster.dir, *server, env=os.environ | {"MYSQL_PWD": "p"})
need(wait(lambda: cluster.sql("SHOW TABLES LIKE 't'")), read(f"{WORK}/follow.out"))
holders = cluster.sql("SELECT User FROM mysql.db WHERE Db = 'd'", user=None)
verdict(("boss",) not in holders, f"the right went to {holders}")
