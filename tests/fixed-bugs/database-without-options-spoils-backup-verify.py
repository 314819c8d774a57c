"""An adopted MariaDB database has no `db.opt`, so it shows the server's collation. `collation_server` changes between two backups.

Expected: both are sound, so `backup verify` passes, and so does a restore. In the control the database has that file.
It is played on request.
"""

import os

from lib import CONTROL, PORT, Cluster, Stock, succeed, synod, verdict, write

old = Stock("old")
old.sql("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
if not CONTROL:
    os.remove(f"{old.dir}/d/db.opt")
cluster = Cluster()
cluster.members = (1,)
write(options := cluster.dir + ".cnf", "[mariadbd]\n")
succeed(cluster.adopt(old.backup("copy"), f"--set=mariadb.options_file={options}", members=1))
cluster.follow("place")
cluster.backup("place")
write(options, "[mariadbd]\ncollation_server = utf8mb4_bin\n")
cluster.restart(1)
cluster.sql("INSERT t VALUES (1)")
cluster.backup("place")
cluster.wait_for_the_archive()
status, said = synod("backup", "verify", "--from", "place")
restored = Cluster("restored", PORT + 50).restore("place")[0]
verdict(status or restored, f"verify exits with {status}, and restore with {restored}: {said[-250:]}")
