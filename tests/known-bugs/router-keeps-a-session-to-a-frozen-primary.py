"""The primary's processes freeze while another member is down. The router knows that it has no primary, and keeps the
session.
"""

import signal
import time

from lib import ACCOUNTS, CONTROL, Cluster, run, verdict

cluster = Cluster().create(engine="rowstore")
cluster.sql(ACCOUNTS)
primary, replicas = cluster.roles()
session = cluster.connect(timeout=30)
if not CONTROL:
    cluster.kill(f"m{replicas[0]}/log")
for process in "store", "log":
    cluster.send(f"m{primary}/{process}", signal.SIGSTOP)
began = time.time()
answer = run(session, "UPDATE account SET balance = 7 WHERE id = 1")
waited = time.time() - began
verdict(
    waited > 25,
    f"the session got {answer} after {waited:.0f} s (the client gives up at 30); a new one gets {cluster.ask('SELECT 1')}",
)
