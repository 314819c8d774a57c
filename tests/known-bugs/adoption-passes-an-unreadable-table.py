"""A partition with DATA DIRECTORY passes `synod check` and adoption. No member on the old server's machine can read the
table. On other machines, where that path is missing, OPTIMIZE TABLE crashes the primary. A refusal counts as gone.
"""

import os

from lib import CONTROL, PORT, WORK, Cluster, Stock, need, run, synod, verdict, wait

os.mkdir(f"{WORK}/far")
old = Stock("old", port=PORT + 50)
place = "" if CONTROL else f"DATA DIRECTORY = '{WORK}/far'"
old.sql(
    "CREATE DATABASE d",
    "CREATE TABLE d.t (id INT PRIMARY KEY) PARTITION BY RANGE (id) "
    f"(PARTITION a VALUES LESS THAN (10) {place}, PARTITION b VALUES LESS THAN MAXVALUE)",
    "INSERT d.t VALUES (1), (11)",
    "CREATE USER checker@'127.0.0.1'",
    "GRANT ALL ON *.* TO checker@'127.0.0.1'",
)
checked, _ = synod("check", "--server", f"127.0.0.1:{PORT + 50}", "--user", "checker")
backup = old.backup("backup")
old.stop()

cluster = Cluster()
status, said = cluster.adopt(backup, members=1)
if status != 0:
    need("d.t" in said or "d/t" in said, said)
    verdict(checked == 0, f"adoption refused the table, and `synod check` exited with {checked}")
count = run(cluster.connect(), "SELECT COUNT(*) FROM t")
cluster.must("down")
os.rename(f"{WORK}/far", f"{WORK}/gone")
optimized = run(cluster.up().connect(), "OPTIMIZE TABLE t")
has_crashed = bool(wait(lambda: "got signal" in cluster.output(1), 3))
verdict(
    count != ((2,),) or has_crashed,
    (
        f"`synod check` and adoption passed; a count gives {count}; without the old path, OPTIMIZE gives "
        f"{optimized if has_crashed else 'an answer'}, and the server has {'' if has_crashed else 'not '}crashed"
    ),
)
