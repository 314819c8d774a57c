"""The script of the way back reopens an old MariaDB that has never followed the cluster, and so lacks a payment.

Expected: it refuses. In the control the server has caught up first. It is played on request.
"""

from lib import ACCOUNTS, CONTROL, succeed, verdict, wait_for
from moving import OldMariaDB

BALANCE = "SELECT balance FROM account WHERE id = 1"
old = OldMariaDB()
old.sql("USE d", ACCOUNTS)
cluster = old.adopt()
succeed(old.cut_over())
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1", user="app")
if CONTROL:
    old.follow_the_cluster(cluster)
    wait_for("the old server", lambda: old.ask(BALANCE, user="mover") == ((70,),))
cluster.must("down")
status, _ = old.return_to(cluster, stops_first=CONTROL)
balance = old.ask(BALANCE)
verdict(
    balance == ((100,),), f"the script exits with {status}; 70 was acknowledged, and the application reads {balance}"
)
