"""An applier takes a system-versioned row whose row_start is zero for one of a plain table, and gives it new times.

So the row differs, and its history row comes back as a second current one.
"""

from lib import CONTROL, attack, must, run


def check(cluster):
    session = cluster.connect()
    must(session, "CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING")
    start = "'2020-01-01'" if CONTROL else "0"
    print(
        "the insert:",
        run(session, f"SET system_versioning_insert_history = 1; INSERT t (id, n, row_start) VALUES (1, 1, {start})"),
    )
    print("the update:", run(session, "UPDATE t SET n = 2"))
    return cluster.harm("SELECT id, n, row_start, row_end FROM t FOR SYSTEM_TIME ALL ORDER BY n")


attack(check)
