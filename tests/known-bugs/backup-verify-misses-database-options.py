"""A MariaDB member's database gets another character set outside the log, between two backups. `backup verify` passes both.
In the control a table gets it.

It is played on request.
"""

from lib import CONTROL, Cluster, synod, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v CHAR(9))")
cluster.follow("place")
cluster.backup("place")
cluster.plant(1, f"ALTER {'TABLE t CONVERT TO' if CONTROL else 'DATABASE d'} CHARACTER SET latin2")
cluster.sql("INSERT t VALUES (1, 'a')")
cluster.backup("place")
cluster.wait_for_the_archive()
status, said = synod("backup", "verify", "--from", "place")
verdict(status == 0, said[-500:])
