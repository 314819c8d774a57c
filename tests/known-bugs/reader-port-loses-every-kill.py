"""At the readers' port, `KILL QUERY` goes to the next replica in turn, which is not the one that runs the query.

Drivers cancel by opening a second connection to the same address, and sending `KILL QUERY` with the first one's ID.
A client does that four times at the readers' port. Add `rowstore` to try that engine.

Expected: each query ends at once.
What happens: each `KILL` gets 1094, "Unknown thread id", and the query runs to its end.
With `control` the client uses the primary's port.
It is played on request.

More cases: rowstore
"""

import sys
import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, failed, run, verdict, wait_for

IS_ROWSTORE = "rowstore" in sys.argv[3:]
cluster = Cluster().create("--lease", "3s", engine="rowstore" if IS_ROWSTORE else "mariadb")
cluster.sql(ACCOUNTS)
cluster.roles()
wait_for("replicas for readers", lambda: cluster.role(10) == "replica")
time.sleep(2)

port, lost = 0 if CONTROL else 10, []
for _ in range(4):
    session, ended = cluster.connect(port), []
    slow = "SET synod_wait_ms = 4000, synod_min_position = 999999; SELECT * FROM account"
    slow = slow if IS_ROWSTORE else "SELECT SLEEP(4) FROM account WHERE id = 1"
    query = threading.Thread(target=lambda: ended.append(run(session, slow)))
    query.start()
    time.sleep(0.5)
    answer = cluster.ask(f"KILL QUERY {session.thread_id()}", port)
    query.join(2.5)
    if query.is_alive():
        lost.append(answer if failed(answer) else "OK")
    query.join()
verdict(lost, f"{len(lost)} of 4 queries ran on after their KILL QUERY, which got {lost}")
