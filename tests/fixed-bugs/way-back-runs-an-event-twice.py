"""After going back to the old server, an event that has run once in the cluster runs again, and pays a second time.

The event is not yet due at the cut-over. The operator enables it in the cluster, as `synod check` advises, where it runs. The
old server follows that, and is returned to with `reopen-old-server.sql`. Some time later it is restarted.

With `recurring`, the event is due every second. After the return it is shown as enabled, but never runs until a restart.

Expected: one payment, and a recurring event that runs if it is shown as enabled. In the control the event has run before the
cut-over.

More cases: recurring
"""

import sys
import time

from lib import CONTROL, must, succeed, verdict, wait, wait_for
from moving import OldMariaDB

IS_RECURRING = "recurring" in sys.argv
old = OldMariaDB("--event-scheduler=ON")
must(
    old.login(),
    "CREATE TABLE payment (id INT AUTO_INCREMENT PRIMARY KEY)",
    f"CREATE EVENT pay ON SCHEDULE {'EVERY' if IS_RECURRING else 'AT NOW() + INTERVAL'} {1 if IS_RECURRING or CONTROL else 60} SECOND"
    " ON COMPLETION PRESERVE DO INSERT payment VALUES ()",
)
cluster = old.adopt(cnf="event_scheduler = ON")
succeed(old.cut_over())
old.connect = lambda: old.login("mover")
old.follow_the_cluster(cluster)
payments = lambda: len(old.sql("SELECT * FROM payment"))
before = payments()
if IS_RECURRING or not before:
    cluster.sql("ALTER EVENT pay ENABLE", user="app")
    wait_for("the event's payment", lambda: payments() > before, 90)
time.sleep(2)
cluster.must("down")
succeed(old.return_to(cluster))
before = payments()
if IS_RECURRING:
    has_run, [(status,)] = wait(lambda: payments() > before, 10), old.sql("SELECT status FROM mysql.event")
    verdict(
        status == "ENABLED" and not has_run,
        f"the event is {status}, and has made {payments() - before} payments in 10 s",
    )
old.stop()
old.start()
wait(lambda: payments() > 1, 5)
verdict(payments() != 1, f"the old server had {before} payment at the return, and has {payments()} after its restart")
