"""All statements of one request get the same NOW(), so a system-versioned row loses a version that was committed. A
stock server keeps it.
"""

from lib import CONTROL, Cluster, verdict

STATEMENTS = ["UPDATE t SET balance = 90", "DO SLEEP(1)", "UPDATE t SET balance = 80"]


cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, balance INT) WITH SYSTEM VERSIONING", "INSERT t VALUES (1, 100)")
cluster.sql(*(STATEMENTS if CONTROL else ["; ".join(STATEMENTS)]))
history = [it for (it,) in cluster.sql("SELECT balance FROM t FOR SYSTEM_TIME ALL ORDER BY row_end")]
verdict(history != [100, 90, 80], f"the balance was committed as 100, 90 and 80, and its history is {history}")
