"""A `DROP DATABASE` loses its primary. Its ID reads `aborted`, and yet the database is gone for good on all members.

1. A client takes an ID, and drops a database with one payment.
2. The statement waits for a checkpoint, which the script lengthens by pausing the checkpointer. The primary crashes meanwhile.

Expected: the ID reads `aborted` only if the payment can still be read.
What happens: every member says `cannot connect to invalid database`. With `control` the primary crashes before the statement is sent.
"""

import os
import signal
import time

from lib import CONTROL, verdict, wait_for
from rightskit import Pg, Sent

cluster = Pg().create()
cluster.sql("CREATE DATABASE books")
cluster.sql("CREATE TABLE payment AS SELECT 1 AS id", dbname="books")
old, others = cluster.roles()
[(checkpointer,)] = cluster.admin("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
client = cluster.connect()
[(id,)] = client.execute("SELECT synod_txn_id()").fetchall()
os.kill(checkpointer, signal.SIGSTOP)
if not CONTROL:
    Sent(client, "DROP DATABASE books")
time.sleep(1)
cluster.crash(old)
status = lambda: cluster.sql(f"SELECT synod_txn_status('{id}')")[0][0]
outcome = wait_for("an outcome", lambda: (it := status()) != "pending" and it)
seen = {it: cluster.strong("TABLE payment", it, dbname="books") for it in others}
shown = {member: str(it)[-130:] for member, it in seen.items()}
verdict(
    outcome == "aborted" and any(it != [(1,)] for it in seen.values()), f"{id} reads {outcome}; the payment: {shown}"
)
