"""An `UPDATE` of `mysql.innodb_table_stats`, the usual way to pin a plan, stops both replicas and so all writes.

Each member writes those rows by itself, with its own time, but a user's change of them is logged. It takes rights on `mysql`.

Expected: it is refused, or stays on the primary. With `control` the rows are only read.
"""

import time

from lib import CONTROL, attack


def steps(cluster):
    with cluster.lagging(cluster.roles()[1]):
        cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)")
        time.sleep(1.5)
    cluster.rest()
    verb = "SELECT * FROM mysql.innodb_table_stats" if CONTROL else "UPDATE mysql.innodb_table_stats SET n_rows = 5"
    cluster.ask(f"{verb} WHERE table_name = 't'", user=None)
    return cluster.harm()


attack(steps)
