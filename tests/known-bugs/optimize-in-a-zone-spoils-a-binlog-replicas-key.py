"""`OPTIMIZE TABLE` in a session with its own `time_zone` makes a binlog replica fill a key on a virtual column in that zone.

Expected: the replica finds the cluster's rows by that key, or the statement is refused.
Seen: it finds others, with no error. With `control` the session keeps the server's zone.
"""

from clientkit import compare, replica_by_the_manual
from lib import CONTROL, Cluster, verdict

cluster = Cluster().create("--lease", "3s", members=1)
replica = replica_by_the_manual(cluster, "--default-time-zone=+00:00")
cluster.sql(
    "CREATE TABLE fee (id INT PRIMARY KEY, at TIMESTAMP NULL, day DATE AS (DATE(at)), KEY (day))",
    "INSERT INTO fee (id, at) VALUES (1, '2020-01-01 22:00'), (2, '2020-01-02 02:00')",
)
zone = "DEFAULT" if CONTROL else "'+05:00'"
print(cluster.script(f"SET time_zone = {zone}", "OPTIMIZE TABLE fee"))
wrong = compare(cluster, replica, "SELECT id FROM fee FORCE INDEX (day) WHERE day = '2020-01-01'")
verdict(wrong, wrong or "the replica finds the cluster's rows")
