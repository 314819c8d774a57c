"""After `synod cut-over` and a restart, the old server lets that command's account write to a table that is granted to
`PUBLIC`. The control grants it to an ordinary account.
"""

import os
from functools import partial

from lib import CONTROL, PORT, SYNOD, Cluster, Stock, command, connect, failed, run, succeed, verdict

old = Stock("old", "--log-bin=binlog", "--binlog-format=ROW", port=PORT + 60)
old.sql(
    "CREATE DATABASE d",
    "CREATE TABLE d.t (id INT PRIMARY KEY)",
    "GRANT ALL ON *.* TO mover IDENTIFIED BY 'p' WITH GRANT OPTION",
    "CREATE USER clerk",
    f"GRANT INSERT ON d.t TO {'clerk' if CONTROL else 'PUBLIC'}",
)
cluster = Cluster()
succeed(cluster.adopt(old.backup("backup"), "--follow", "--lease", "3s", members=1))
os.environ["MYSQL_PWD"] = "p"
succeed(command(SYNOD, "cut-over", "--dir", cluster.dir, "--server", f"127.0.0.1:{PORT + 60}", "--user", "mover"))
old.stop()
# Every other account is locked now.
old.connect = partial(connect, host="127.0.0.1", port=PORT + 60, user="mover", password="p")
old.start()
with old.connect() as mover:
    answer = run(mover, "INSERT d.t VALUES (1)")
verdict(not failed(answer), f"the closed server answered an insert with {answer}")
