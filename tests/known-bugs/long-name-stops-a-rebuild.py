"""MariaDB. A table's name takes 247 bytes as a file's name. A member that has lost its rows must still be rebuilt.
In the control the name takes 246.
"""

from lib import CONTROL, SHORT_LOG, Cluster, need, verdict, wait

cluster = Cluster().create(**SHORT_LOG)
name = "表" * 49 + ("a" if CONTROL else "ab")
cluster.sql(f"CREATE TABLE `{name}` (id INT PRIMARY KEY)", charset="utf8mb4")
cluster.trim()
member = cluster.replicas()[0]
cluster.lose_rows(member)
cluster.start(member, parts=["store"])


def has_stopped():
    return "File name too long" in cluster.output(member)


need(wait(lambda: has_stopped() or cluster.role(member), 60), "the member neither serves nor has stopped")
verdict(has_stopped(), cluster.output(member).splitlines()[-1])
