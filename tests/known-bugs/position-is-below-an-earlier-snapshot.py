"""On MariaDB, synod_position() can be below the snapshot that an earlier statement of the transaction took. In the control
the read itself asks for the position.

It depends on timing.
"""

import threading
import time

from lib import CONTROL, Cluster, must, run, verdict

cluster = Cluster().create(members=1)
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
start = cluster.commit("INSERT t VALUES (1, 0)")


def write():
    with cluster.connect() as session:
        while True:
            run(session, "FOR i IN 1..100 DO UPDATE t SET n = n + 1; END FOR")


threading.Thread(target=write, daemon=True).start()
read = "SELECT n, synod_position() INTO @n, @p FROM t" if CONTROL else "SELECT n INTO @n FROM t"
with cluster.connect() as reader:
    must(reader, "SET wsrep_sync_wait = 0")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        [(position, changes)] = must(reader, "BEGIN", read, "SELECT synod_position(), @n")
        if position < start + changes:
            verdict(True, f"a read saw position {start + changes}, and was told {position}")
verdict(False, "each position was that of the rows")
