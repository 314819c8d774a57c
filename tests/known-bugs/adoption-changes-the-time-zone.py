"""The old server's time zone is not UTC. Neither `synod check` nor adoption says that the cluster's will be. An index
on a virtual column is then wrong on every member, so a query misses rows. Status stays healthy, even once InnoDB has
marked the index as corrupt. It counts as gone if `synod check` or adoption objects to the zone or to the table.
"""

import time

from lib import CONTROL, PORT, Cluster, Stock, need, run, synod, verdict

old = Stock("old", f"--default-time-zone={'+00:00' if CONTROL else '+05:00'}", port=PORT + 50)
old.sql(
    "CREATE DATABASE d",
    "CREATE TABLE d.t (id INT PRIMARY KEY, paid TIMESTAMP NULL, day DATE AS (DATE(paid)) VIRTUAL, KEY (day))",
    "INSERT d.t (id, paid) SELECT seq, '2026-01-02 01:00:00' FROM d.seq_1_to_5",
    "INSERT d.t (id, paid) SELECT seq, '2026-06-01 12:00:00' FROM d.seq_6_to_500",
    "CREATE USER checker@'127.0.0.1'",
    "GRANT ALL ON *.* TO checker@'127.0.0.1'",
)
checked, findings = synod("check", "--server", f"127.0.0.1:{PORT + 50}", "--user", "checker")
backup = old.backup("backup")
old.stop()
cluster = Cluster()
adopted, said = cluster.adopt(backup)
if (checked or adopted) and any(word in findings + said for word in ("zone", "d.t")):
    verdict(False, "it was refused")
need(adopted == 0, said)

day = cluster.sql("SELECT day FROM t WHERE id = 1")[0][0]
found = cluster.sql(f"SELECT COUNT(*) FROM t WHERE day = '{day}'")[0][0]
cluster.sql("CHECK TABLE t EXTENDED")
later = run(cluster.connect(), "SELECT COUNT(*) FROM t FORCE INDEX (day) WHERE day = '2026-06-01'")
time.sleep(3)
verdict(
    found != 5,
    (
        f"5 rows have the day {day}, and a query for that day finds {found}; after CHECK TABLE a read of the index "
        f"gives {later}, and status says {cluster.status()['health']}"
    ),
)
