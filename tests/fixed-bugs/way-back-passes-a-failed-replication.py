"""The script of the way back reopens an old MariaDB whose replication has failed, and discards the payments that it has received.

Steps: cut over, and let the old server follow the cluster. Create a table in the cluster, at which the old server's
replication stops for a stray file, and make a payment. Once the old server has received that, stop the cluster and run `reopen-old-server.sql`.
Expected: the script refuses, or the old server has the payment.
Happens: it succeeds without a word, erases the error and the relay log, and lets the applications in. The cluster's binlog is
refused to that server from then on.
With `control` there is no such file, so that replication goes on.
"""

from lib import *
from moving import pay_behind_a_stray_file

old, cluster, paid = pay_behind_a_stray_file()


def has_come_to_rest():
    with old.login("mover", cursorclass=pymysql.cursors.DictCursor) as session:
        [status] = must(session, "SHOW ALL SLAVES STATUS")
    reached = status["Gtid_Slave_Pos" if CONTROL else "Gtid_IO_Pos"]
    return (CONTROL or status["Last_SQL_Errno"]) and re.search(rf"-\d{{10}}-{paid}\b", reached)


wait_for("the old server to get the payment", has_come_to_rest)
cluster.must("down")
if "started" in sys.argv:
    must(old.login("mover"), "STOP SLAVE", "START SLAVE")
if "unreadable" in sys.argv:
    must(old.login("mover"), "STOP SLAVE")
    os.remove(must(old.login("mover"), "SELECT @@datadir")[0][0] + "master.info")
status, said = old.return_to(cluster, stops_first="stopped" in sys.argv and "started" not in sys.argv)
need(not (CONTROL and status and "started" not in sys.argv and "unreadable" not in sys.argv), said)
balance = old.ask("SELECT balance FROM account WHERE id = 1")
verdict(
    balance == ((100,),),
    f"the script exits with {status}, and says {said!r}; 70 was acknowledged, and the application reads {balance}",
)
