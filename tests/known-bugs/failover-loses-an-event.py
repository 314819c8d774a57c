"""On MariaDB, a one-time event that falls due during a failover never runs.

Twelve payments are scheduled one second apart, and the primary freezes among them.

Expected: each is made once, if late. Seen: some never are. The control has no fault.
It is played on request.
"""

import signal
import time

from lib import CONTROL, Cluster, verdict, wait_for

cluster = Cluster().create("--lease", "3s", cnf="event_scheduler = ON")
cluster.sql("CREATE TABLE paid (n INT AUTO_INCREMENT PRIMARY KEY, id INT)")
primary, _ = cluster.roles()
first = int(time.time()) + 15
for it in range(12):
    due = time.strftime("%F %T", time.gmtime(first + it))
    cluster.sql(f"CREATE EVENT e{it} ON SCHEDULE AT '{due}' DO INSERT paid (id) VALUES ({it})")
time.sleep(max(0, first + 3.6 - time.time()))
for part in () if CONTROL else ("log", "store"):
    cluster.send(f"m{primary}/{part}", signal.SIGSTOP)
time.sleep(max(0, first + 22 - time.time()))
paid = [it for (it,) in wait_for("a read", lambda: cluster.sql("SELECT id FROM paid ORDER BY id"))]
verdict(paid != list(range(12)), f"of payments 0 to 11, these were made: {paid}")
