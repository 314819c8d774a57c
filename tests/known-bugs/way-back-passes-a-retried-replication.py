"""The script of the way back reopens an old MariaDB whose replication has failed, if that was started once more and stopped again.

Steps: the old server's replication fails at a stray file of its own before a payment, and the cluster is stopped. The operator sends `STOP SLAVE`,
`START SLAVE` and `STOP SLAVE`. The start discards the relay log, so the two files that the script compares name the same place.
With `reset` the operator sends `RESET SLAVE` instead.
Expected: the script refuses, or the old server has the payment. With `control` replication does not fail.
It is played on request.
"""

import re
import sys
import time

import pymysql
from lib import ACCOUNTS, CONTROL, must, need, succeed, verdict, wait_for, write
from moving import OldMariaDB

old = OldMariaDB()
old.sql("USE d", ACCOUNTS)
cluster = old.adopt()
succeed(old.cut_over())
old.follow_the_cluster(cluster)
if not CONTROL:
    write(f"{old.dir}/d/fee.ibd", "left over")
cluster.sql("CREATE TABLE fee (id INT PRIMARY KEY)", user="app")
paid = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")


def has_come_to_rest():
    with old.login("mover", cursorclass=pymysql.cursors.DictCursor) as session:
        [status] = must(session, "SHOW ALL SLAVES STATUS")
    has_come_to_rest.error = status["Last_SQL_Errno"]
    reached = status["Gtid_IO_Pos" if status["Last_SQL_Errno"] else "Gtid_Slave_Pos"]
    return re.search(rf"-\d{{10}}-{paid}\b", reached)


wait_for("the old server to get the payment", has_come_to_rest)
need(CONTROL or has_come_to_rest.error, "replication has not failed")
cluster.must("down")
must(old.login("mover"), "STOP SLAVE", "RESET SLAVE" if "reset" in sys.argv else "START SLAVE")
time.sleep(1)
status, said = old.return_to(cluster, stops_first=True)
balance = old.ask("SELECT balance FROM account WHERE id = 1")
verdict(
    balance == ((100,),),
    f"the script exits with {status}, and says {said[-150:]!r}; 70 was acknowledged, and the application reads {balance}",
)
