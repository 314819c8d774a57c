"""On MariaDB, a `READ COMMITTED` transaction at the readers' port misses acknowledged commits. It takes no fault.

A reader has autocommit off, as most drivers do, and polls a counter. A writer raises it, and is answered before each read.

Expected: "Every read there sees all acknowledged commits", as on one stock server at that level.
Seen: only the transaction's first read waits. In the control the reader commits after each read.
"""

from lib import CONTROL, Cluster, failed, must, need, run, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
cluster.sql("CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
cluster.roles()


def on_a_replica():
    session = cluster.connect(10)
    return must(session, "SELECT synod_role()") == (("replica",),) and session


writer, reader = cluster.connect(), wait_for("a replica behind the readers' port", on_a_replica)
must(reader, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET autocommit = 0")
stale = answered = 0
for n in range(1, 1001):
    must(writer, f"UPDATE counter SET n = {n}")
    rows = run(reader, "SELECT n FROM counter")
    answered += not failed(rows)
    stale += not failed(rows) and rows[0][0] < n
    if CONTROL:
        must(reader, "COMMIT")
need(answered, "no read was answered")
verdict(stale, f"{stale} of {answered} reads lacked a commit that had been acknowledged")
