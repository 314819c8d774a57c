"""A change of partitions in a session with its own `time_zone` makes a binlog replica fill a key on a virtual column in that zone.

Expected: the replica finds the cluster's rows by that key, or the statement is refused, as other changes are.
Seen: it finds others, with no error. With `control` the session keeps the server's zone.
It is played on request.

More cases: add, coalesce, rebuild, optimize
"""

import sys

from clientkit import compare, replica_by_the_manual
from lib import CONTROL, Cluster, verdict

PARTS = "RANGE (id) (PARTITION p VALUES LESS THAN (9))"
CHANGE = "REORGANIZE PARTITION p INTO (PARTITION a VALUES LESS THAN (2), PARTITION b VALUES LESS THAN (9))"
for verb, rest in dict(add="PARTITIONS 1", coalesce="1", rebuild="ALL", optimize="ALL").items():
    if verb in sys.argv:
        PARTS, CHANGE = "HASH (id) PARTITIONS 2", f"{verb} PARTITION {rest}"

cluster = Cluster().create("--lease", "3s", members=1)
replica = replica_by_the_manual(cluster, "--default-time-zone=+00:00")
cluster.sql(
    f"CREATE TABLE fee (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (day)) PARTITION BY {PARTS}",
    "INSERT INTO fee (id, at) VALUES (1, '2020-01-01 22:00'), (2, '2020-01-02 02:00')",
)
zone = "DEFAULT" if CONTROL else "'+05:00'"
print(cluster.script(f"SET time_zone = {zone}", f"ALTER TABLE fee {CHANGE}"))
wrong = compare(cluster, replica, "SELECT id FROM fee FORCE INDEX (day) WHERE day = '2020-01-01'")
verdict(wrong, wrong or "the replica finds the same rows")
