"""At the readers' port, `KILL QUERY` misses its query if the client has waited longer for the other replica.

One address runs a slow query on each replica, and cancels the later one. The control cancels the earlier one.

Expected: OK. Happens: 1094, "Unknown thread id".
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, Cluster, failed, must, need, run, verdict, wait_for

cluster = Cluster().create("--lease", "3s")
_, replicas = cluster.roles()


def session_on(member):
    session = cluster.connect(10)
    listed = [row[0] for row in cluster.sql("SHOW PROCESSLIST", member=member)]
    return must(session, "SELECT CONNECTION_ID()")[0][0] in listed and session


sessions = [wait_for("a reader on each replica", lambda member=it: session_on(member)) for it in replicas]
with ThreadPoolExecutor() as pool:
    queries = []
    for session in sessions:
        queries.append(pool.submit(run, session, "SELECT SLEEP(5)"))
        time.sleep(0.5)
    need(not any(it.done() for it in queries), "a query has ended early")
    answer = cluster.ask(f"KILL QUERY {sessions[0 if CONTROL else 1].thread_id()}", 10)
verdict(failed(answer), f"the KILL QUERY got {answer}")
