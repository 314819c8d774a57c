"""The binlog address names an end that lacks acknowledged commits, to a session without autocommit that has read a table.

That is PyMySQL's default. The session has asked for no consistent snapshot, outside which positions "include every
acknowledged commit". A stock server names its true end. With `control` the session reads no table.
It is played on request.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
reader = cluster.connect(20, autocommit=False)
must(reader, "SELECT 1" if CONTROL else "SELECT * FROM account")
paid = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")
[(gtid,)] = must(reader, "SELECT @@gtid_binlog_pos")
verdict(int(gtid.rpartition("-")[2]) < paid, f"position {paid} is acknowledged, and the binlog ends at {gtid}")
