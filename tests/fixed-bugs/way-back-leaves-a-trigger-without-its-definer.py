"""After the way back, every payment fails on a table to which the cluster's own user has added a trigger.

Steps: cut over, and let the old server follow the cluster. As the user that `synod init` has made, add a trigger. Make a payment as
the application, let the old server catch up, and return to it.
Expected: the application can pay on the old server, or the script names the account that is missing.
Happens: the script succeeds without a word, and each payment gets 1449, since configured users are not in the binlog.
With `control` the application's account makes the trigger.
"""

from lib import *
from moving import OldMariaDB

PAY = "UPDATE account SET balance = balance - 10 WHERE id = 1"
old = OldMariaDB()
old.sql("USE d", ACCOUNTS, "CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, balance INT)")
cluster = old.adopt()
succeed(old.cut_over())
old.follow_the_cluster(cluster)
cluster.sql(
    "CREATE TRIGGER note AFTER UPDATE ON account FOR EACH ROW INSERT audit (balance) VALUES (NEW.balance)",
    user="app" if CONTROL else "u",
)
((paid,),) = cluster.sql(PAY, "SELECT synod_last_commit()", user="app")
has_paid = lambda: re.search(rf"-\d{{10}}-{paid}\b", str(old.ask("SELECT @@gtid_slave_pos", user="mover")))
wait_for("the old server to catch up", has_paid)
cluster.must("down")
said = succeed(old.return_to(cluster))
answer = old.ask(PAY)
verdict(
    failed(answer) and "u@" not in said,
    f"the script says {said!r}, and a payment gets {run.message if failed(answer) else 'OK'}",
)
