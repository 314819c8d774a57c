"""Two plain inserts into a partitioned table with a key WITHOUT OVERLAPS stop all writes.

The primary acknowledges the second. Both replicas call its row a duplicate, though they do not have it.
"""

import time

from lib import CONTROL, attack


def check(cluster):
    partitions = "" if CONTROL else "PARTITION BY HASH (id) PARTITIONS 2"
    made = cluster.ask(
        f"CREATE TABLE t (id INT, s DATE, e DATE, PERIOD FOR p (s, e), PRIMARY KEY (id, p WITHOUT OVERLAPS)) {partitions}"
    )
    for key in () if made == 1235 else (8, 5):
        cluster.sql(f"INSERT t VALUES ({key}, '2020-01-01', '2021-01-01')")
        time.sleep(1)
    return cluster.harm()


attack(check)
