"""A MariaDB primary that is cut off and replaced goes on answering the reads of an open `READ COMMITTED` transaction.

Expected: reads on the primary see every acknowledged commit, or are refused.
Seen: it gives the old balance after its successor has acknowledged a new one. In the control no transaction is open.

The old primary's log node is frozen, and its store is paused through the failover. It depends on timing.
"""

import signal
import threading
import time

from lib import ACCOUNTS, CONTROL, Cluster, must, run, verdict, wait_for

BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
old, others = cluster.roles()
sessions = [cluster.connect(old) for _ in range(8)]
for session in sessions:
    must(session, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", *["BEGIN"] * (not CONTROL), BALANCE)
for part in ("store", "log"):
    cluster.send(f"m{old}/{part}", signal.SIGSTOP)
new = wait_for("a successor", lambda: next((it for it in others if cluster.role(it) == "primary"), None))
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1", member=new)
answers = []
readers = [threading.Thread(target=lambda it=it: answers.append(run(it, BALANCE))) for it in sessions]
for reader in readers:
    reader.start()
time.sleep(0.5)
for part in ("store", "log"):
    cluster.send(f"m{old}/{part}", signal.SIGCONT)
for reader in readers:
    reader.join()
verdict(((100,),) in answers, f"reads that were sent after 70 was acknowledged got {answers}")
