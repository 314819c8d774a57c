"""A restarted replica refuses every login for as long as one transaction with over 64 savepoints is open. Status says healthy.

A transaction on the primary has written under 100 savepoints, as a loop with an `EXCEPTION` clause does, and stays open.
After a checkpoint, a replica is restarted in good order.

Expected: it serves again, or status says that it does not.
The bug: 57P03 for every login, while status calls the cluster healthy and that member a replica without lag. The control has 10 savepoints.
"""

import signal

from lib import CONTROL, one_line, verdict, wait
from pgcommits import start

cluster = start()
cluster.sql("CREATE TABLE payment (amount int)")
replica, tools, job = cluster.replicas()[0], cluster.superuser(), cluster.connect()
job.execute("SET idle_in_transaction_session_timeout = 0")
job.execute("BEGIN;" + "SAVEPOINT p; INSERT INTO payment VALUES (1); RELEASE p;" * (10 if CONTROL else 100))
cluster.sql("CHECKPOINT", **tools)
cluster.sql("SELECT 1", "CHECKPOINT", member=replica, options="-c synod.strong_reads=on", **tools)
cluster.kill(f"m{replica}/store", signal.SIGTERM)
cluster.start(replica, parts=["store"])
serves = bool(wait(lambda: cluster.sql("SELECT 1", member=replica), 30))
status = cluster.synod("status")
verdict(
    not serves and status.startswith("healthy"),
    f"member {replica} serves within 30 s: {serves}; {one_line(status, 50)}",
)
