"""After `SET GLOBAL binlog_row_metadata = MINIMAL` on the primary, the next update stops both replicas, and so all writes.

Expected: the setting or the write is refused, as with `binlog_row_image`, or the members go on. The control sets FULL.
"""

from lib import CONTROL, attack


def steps(cluster):
    cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
    cluster.ask(f"SET GLOBAL binlog_row_metadata = {'FULL' if CONTROL else 'MINIMAL'}", user=None)
    cluster.ask("INSERT INTO t VALUES (1, 1)")
    cluster.rest()
    cluster.ask("UPDATE t SET v = 2")
    return cluster.harm("SELECT * FROM t")


attack(steps)
