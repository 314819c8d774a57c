"""The script of the way back reopens an old MariaDB whose replication has failed, if that was started once more and stopped again.

Steps: the old server's replication fails at a stray file of its own before a payment, and the cluster is stopped. The operator sends `STOP SLAVE`,
`START SLAVE` and `STOP SLAVE`. The start discards the relay log, so the two files that the script compares name the same place.
With `reset` the operator sends `RESET SLAVE` instead. With `restart` the server restarts, and with `forgotten` it does so after `RESET SLAVE ALL`.
Expected: the script refuses, or the old server has the payment. With `control` replication does not fail.
With `mended` the stray file is removed and the cluster is started again, and the script must then succeed.

More cases: reset, forgotten, restart, mended
"""

import os
import re
import sys
import time

import pymysql
from lib import CONTROL, must, need, verdict, wait_for
from moving import pay_behind_a_stray_file

old, cluster, paid = pay_behind_a_stray_file()


def has_come_to_rest():
    with old.login("mover", cursorclass=pymysql.cursors.DictCursor) as session:
        [status] = must(session, "SHOW ALL SLAVES STATUS")
    has_come_to_rest.error = status["Last_SQL_Errno"]
    reached = status["Gtid_IO_Pos" if status["Last_SQL_Errno"] else "Gtid_Slave_Pos"]
    return re.search(rf"-\d{{10}}-{paid}\b", reached)


wait_for("the old server to get the payment", has_come_to_rest)
need(CONTROL or has_come_to_rest.error, "replication has not failed")
cluster.must("down")
RETRIES = {"reset": "RESET SLAVE", "forgotten": "RESET SLAVE ALL"}
if "restart" not in sys.argv:
    must(old.login("mover"), "STOP SLAVE", next((RETRIES[it] for it in sys.argv if it in RETRIES), "START SLAVE"))
if "restart" in sys.argv or "forgotten" in sys.argv:
    old.connect = lambda **how: old.login("mover", **how)
    old.stop()
    old.start()
time.sleep(1)
if "mended" in sys.argv:
    must(old.login("mover"), "STOP SLAVE")
    os.remove(f"{old.dir}/d/fee.ibd")
    cluster.must("up")
status, said = old.return_to(cluster, stops_first=True)
balance = old.ask("SELECT balance FROM account WHERE id = 1")
verdict(
    balance == ((100,),) or ("mended" in sys.argv and balance != ((70,),)),
    f"the script exits with {status}, and says {said[-150:]!r}; 70 was acknowledged, and the application reads {balance}",
)
