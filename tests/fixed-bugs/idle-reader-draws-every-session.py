"""At the readers' port, one idle session that has closed a prepared statement sends all new sessions of its address to its replica.

`COM_STMT_CLOSE` has no answer, so the router takes the session for one that waits.
Expected: ten new sessions go to the two replicas in turn.
The bug: all go to one.
With `control` the statement stays open.
"""

from lib import *

cluster = Cluster().create("--lease", "3s")
_, replicas = cluster.roles()


def spread():
    """How many of ten new sessions each replica gets."""
    sessions = [cluster.connect(10) for _ in range(10)]
    listed = ([row[0] for row in cluster.sql("SHOW PROCESSLIST", member=it)] for it in replicas)
    return [sum(it.thread_id() in rows for it in sessions) for rows in listed]


wait_for("the replicas to take turns", lambda: spread() == [5, 5])
idle = cluster.connect(10)
idle._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
statement = idle._read_packet().get_all_data()[1:5]
if not CONTROL:
    idle._execute_command(pymysql.constants.COMMAND.COM_STMT_CLOSE, statement)
time.sleep(1)
counts = spread()
verdict(0 in counts, f"the replicas got {counts} sessions")
