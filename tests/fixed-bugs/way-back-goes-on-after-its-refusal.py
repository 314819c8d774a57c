"""Run by the client's `source` command, `reopen-old-server.sql` opens an old MariaDB whose replication has failed.

Steps: cut over, and let the old server follow the cluster. Create a table in the cluster, at which the old server's
replication stops for a stray file, and make a payment. Stop the cluster, and run `mariadb -e "source reopen-old-server.sql"`.
Expected: the old server stays closed, or has the payment.
Seen: `source` goes on after an error. The refusal is printed, the next statements erase the relay log and let the applications
in, and the client exits with 0.
With `control` the script is the client's standard input.
"""

import re

import pymysql
from lib import ACCOUNTS, CONTROL, command, must, succeed, verdict, wait_for, write
from moving import OLD_PORT, OldMariaDB

old = OldMariaDB()
old.sql("USE d", ACCOUNTS)
cluster = old.adopt()
succeed(old.cut_over())
old.follow_the_cluster(cluster)
write(f"{old.dir}/d/fee.ibd", "left over")
cluster.sql("CREATE TABLE fee (id INT PRIMARY KEY)", user="app")
paid = cluster.commit("UPDATE account SET balance = 70 WHERE id = 1")


def replication():
    with old.login("mover", cursorclass=pymysql.cursors.DictCursor) as session:
        return must(session, "SHOW ALL SLAVES STATUS")[0]


wait_for("the payment to be received", lambda: re.search(rf"-\d{{10}}-{paid}\b", replication()["Gtid_IO_Pos"]))
wait_for("replication to fail", lambda: replication()["Last_SQL_Errno"])
cluster.must("down")
if CONTROL:
    status, said = old.return_to(cluster, stops_first=False)
else:
    client = ["mariadb", "--no-defaults", "-h127.0.0.1", f"-P{OLD_PORT}", "-umover"]
    status, said = command(*client, "-e", f"source {cluster.dir}/reopen-old-server.sql")
balance = old.ask("SELECT balance FROM account WHERE id = 1")
verdict(
    balance == ((100,),),
    f"70 was acknowledged, and the application reads {balance}; the client exits with {status}, and says {said[-130:]!r}",
)
