"""The closed server takes writes beside the cluster, once it is given the position that `synod cut-over` has printed.

The command calls that "its gtid_slave_pos", but leaves out the reserved GTID. An operator who sets it, as for any replica, removes
the only sign by which the cluster knows a closed server. A new account then arrives unlocked.

Expected: the old server refuses the write. The control leaves the position alone.
"""

import re

from lib import CONTROL, failed, succeed, verdict, wait_for
from moving import OldMariaDB

old = OldMariaDB()
old.sql("CREATE TABLE d.t (id INT PRIMARY KEY)")
cluster = old.adopt()
position = re.search(r"\d+-\d+-\d+(,\d+-\d+-\d+)*", succeed(old.cut_over()))[0]
old.connect = lambda **how: old.login("mover", **how)
if not CONTROL:
    old.sql("SET tx_read_only = OFF", f"SET GLOBAL gtid_slave_pos = '{position}'")
old.follow_the_cluster(cluster)
cluster.sql("GRANT ALL ON *.* TO boss IDENTIFIED BY 'p'", "INSERT t VALUES (1)", user="mover")
wait_for("the old server", lambda: old.sql("SELECT * FROM t"))
answer = old.ask("INSERT t VALUES (2)", user="boss")
verdict(not failed(answer), f"from {position}, the closed server answered an insert with {answer}")
