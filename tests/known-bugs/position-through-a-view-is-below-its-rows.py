"""On MariaDB, a lone statement that reaches synod_position() through a view can get a position below its rows. In the
control the statement names the function.

It depends on timing.
"""

import threading
import time

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE VIEW v AS SELECT synod_position() AS p, n FROM t")
start = cluster.commit("INSERT t VALUES (1, 0)")


def write():
    with cluster.connect() as session:
        while True:
            run(session, "FOR i IN 1..100 DO UPDATE t SET n = n + 1; END FOR")


threading.Thread(target=write, daemon=True).start()
with cluster.connect() as reader:
    must(reader, "SET wsrep_sync_wait = 0")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        [(position, changes)] = must(reader, "SELECT synod_position(), n FROM t" if CONTROL else "SELECT p, n FROM v")
        if position < start + changes:
            verdict(True, f"a read saw position {start + changes}, and was told {position}")
verdict(False, "each position was that of the rows")
