"""Once only the reserve of its disk is left, MariaDB refuses the `DROP TABLE` that would make room. The control is the
row store.

It is played on request.
"""

import os
import shutil

from lib import CONTROL, Cluster, failed, small_disk, verdict, wait_for

disk = small_disk("disk", "1g")
engine = "rowstore" if CONTROL else "mariadb"
cluster = Cluster("disk/c").create("--lease", "3s", engine=engine, members=1, store__disk_reserve="128MiB")
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)")
with open(f"{disk}/filler", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (100 << 20))
wait_for("writes to be refused", lambda: cluster.ask("UPDATE t SET n = n + 1") == 1040)
answer = cluster.ask("DROP TABLE t")
verdict(failed(answer), f"the DROP got {answer}")
