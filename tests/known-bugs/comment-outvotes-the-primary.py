"""A table's comment holds " AUTO_INCREMENT=1", and an insert is rolled back. The healthy primary gives up its rows."""

import re

from lib import CONTROL, Cluster, one_line, verdict, wait

cluster = Cluster().create(store__compare_interval="2s")
comment = "plain" if CONTROL else "began at AUTO_INCREMENT=1"
cluster.sql(f"CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) COMMENT '{comment}'")
primary, _ = cluster.roles()
cluster.sql("BEGIN; INSERT INTO t VALUES (); ROLLBACK")
if wait(lambda: cluster.kept(primary), 20):
    why = re.search("this member is outvoted.*", cluster.output(primary)).group()
    verdict(True, f"the primary stepped down and set its right rows aside: {why}")
verified = one_line(cluster.synod("verify"))
verdict("hold the same" not in verified, verified)
