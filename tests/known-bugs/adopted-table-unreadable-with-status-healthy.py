"""A table that is compressed with LZ4 passes adoption. No member can read it, and status says healthy. Needs the
server's plugin provider_lz4. A refusal counts as gone.
"""

import time

from lib import CONTROL, Cluster, Stock, need, run, verdict

old = Stock("old", *(() if CONTROL else ("--plugin-load-add=provider_lz4", "--innodb-compression-algorithm=lz4")))
old.sql(
    "CREATE DATABASE d",
    "USE d",
    "CREATE TABLE t (id INT PRIMARY KEY, memo TEXT) PAGE_COMPRESSED = 1",
    "INSERT t SELECT seq, REPEAT('x', 500) FROM seq_1_to_1000",
)
old.stop()
old.start()
backup = old.backup("backup")
old.stop()
cluster = Cluster()
status, said = cluster.adopt(backup, members=1)
if status != 0:
    need("d.t" in said or "d/t" in said or "lz4" in said, said)
    verdict(False, "adoption refused the backup")
count = run(cluster.connect(), "SELECT COUNT(*) FROM t")
time.sleep(8)
verdict(count != ((1000,),), f"a count gives {count}, and 8 s later status says {cluster.status()['health']}")
