"""Each synod_snapshot() holds the commit order, and a new hold goes before a commit that waits. So readers can stop all
writes.

It depends on timing.
"""

import time

from lib import CONTROL, attack, must, run


def check(cluster):
    writer = cluster.connect(timeout=15)
    must(writer, "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT t VALUES (1, 0)")
    readers = [cluster.connect() for _ in range(12)]
    for reader in readers:
        must(reader, "BEGIN")
        function = "synod_position" if CONTROL else "synod_snapshot"
        reader._execute_command(3, f"SELECT SUM({function}() + seq) FROM seq_1_to_100000000000")
    time.sleep(1)
    for _ in range(20):
        began = time.time()
        answer = run(writer, "UPDATE t SET n = n + 1")
        if answer != () or time.time() - began > 5:
            return f"an update took {time.time() - began:.0f} s, and ended in {answer or 'OK'}"


attack(check)
