"""An event that has run once on the old server runs again in the cluster, when it is enabled as `synod check` advises.

It is not yet due at the backup, and runs while the cluster follows. The cut-over calls the two the same, though the old server
knows that the event is over, and the cluster lists it among those that adoption has disabled. The operator enables all those.

Expected: one payment. In the control the event runs before the backup.
"""

from lib import CONTROL, must, need, verdict, wait, wait_for
from moving import OldMariaDB

old = OldMariaDB()
must(
    old.login(),
    "CREATE TABLE payment (id INT AUTO_INCREMENT PRIMARY KEY)",
    f"CREATE EVENT pay ON SCHEDULE AT NOW() + INTERVAL {2 if CONTROL else 30} SECOND ON COMPLETION PRESERVE"
    " DO INSERT payment VALUES ()",
)
old.sql("SET GLOBAL event_scheduler = ON")
has_run = lambda: wait_for(
    "the event", lambda: old.sql("SELECT 1 FROM d.payment, mysql.event WHERE status = 'DISABLED'")
)
if CONTROL:
    has_run()
cluster = old.adopt(cnf="event_scheduler = ON")
payments = lambda: len(cluster.sql("SELECT * FROM payment"))
need(CONTROL or not payments(), "the backup came too late")
has_run()
status, said = old.cut_over()
if status:
    need("event" in said, said)
    verdict(False, said)
for (name,) in cluster.sql(
    "SELECT event_name FROM information_schema.events WHERE status = 'SLAVESIDE_DISABLED'", user="app"
):
    cluster.sql(f"ALTER EVENT {name} ENABLE", user="app")
wait(lambda: payments() > 1, 8)
verdict(payments() != 1, f"the cluster has {payments()} payments")
