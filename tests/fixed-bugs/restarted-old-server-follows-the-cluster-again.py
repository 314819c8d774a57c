"""After the manual's return to the old MariaDB, a restart makes that follow the abandoned cluster again.

Steps: cut over, let the old server follow the cluster, and enable a recurring event there, as `synod check` says. Return by the
manual: stop the router, let it catch up, `STOP SLAVE`, and run `reopen-old-server.sql`. A client pays 500 in. Restart the old server.
Expected: the payment stays (D135). Happens: the cluster's event has gone on running, and its rows overwrite the balance.
With `control` the operator adds a `RESET SLAVE ALL`, of which the manual says nothing.
"""

from lib import CONTROL, must, succeed, verdict, wait, wait_for
from moving import OldMariaDB

old = OldMariaDB()
old.sql("CREATE TABLE d.account (id INT PRIMARY KEY, balance INT, reviews INT)", "INSERT d.account VALUES (1, 100, 0)")
must(old.login(), "CREATE EVENT review ON SCHEDULE EVERY 2 SECOND DO UPDATE account SET reviews = reviews + 1")
cluster = old.adopt(cnf="event_scheduler = ON")
succeed(old.cut_over())
old.follow_the_cluster(cluster)
cluster.sql("ALTER EVENT review ENABLE", user="app")
wait_for("the event", lambda: old.ask("SELECT reviews FROM account", user="mover")[0][0] > 0)
cluster.kill("router")
head = cluster.head()
reached = lambda: max(
    int(it.split("-")[2])
    for it in must(old.login("mover"), "SELECT @@gtid_slave_pos")[0][0].split(",")
    if it[:2] != "0-"
)
wait_for("the old server to catch up", lambda: reached() >= head)
succeed(old.return_to(cluster))
if CONTROL:
    must(old.login("mover"), "RESET SLAVE ALL")
paid = must(old.login(), "UPDATE account SET balance = balance + 500", "SELECT balance FROM account")
wait_for("the event's next turn", lambda: cluster.head() > reached())
old.stop()
old.start()
lost = wait(lambda: must(old.login(), "SELECT balance FROM account") != paid, 10)
verdict(lost, f"the balance was {paid[0][0]}, and is {old.ask('SELECT balance FROM account')[0][0]} after the restart")
