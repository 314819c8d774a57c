"""On MariaDB, with default settings, the first read of a transaction at the readers' port misses an acknowledged commit.

A reader sends BEGIN. A writer commits, and gets OK. The reader then makes its first read, which takes its snapshot.

Expected: it has that commit, as on one stock server. "Every read there sees all acknowledged commits", and "before a transaction's
first read, the server confirms with a majority". What happens: only the BEGIN has waited. With `control` the BEGIN follows the OK.
It depends on timing.
"""

from lib import CONTROL, Cluster, must, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
cluster.roles()
on_a_replica = lambda: must(it := cluster.connect(10), "SELECT synod_role()")[0][0] == "replica" and it
reader, writer, missed = wait_for("a replica", on_a_replica), cluster.connect(), 0
for n in range(1, 501):
    steps = [(reader, "BEGIN"), (writer, f"UPDATE counter SET n = {n}")]
    for session, sql in reversed(steps) if CONTROL else steps:
        must(session, sql)
    missed += must(reader, "SELECT n FROM counter")[0][0] < n
    must(reader, "COMMIT")
verdict(missed, f"{missed} of 500 first reads lacked a commit that was acknowledged before they were sent")
