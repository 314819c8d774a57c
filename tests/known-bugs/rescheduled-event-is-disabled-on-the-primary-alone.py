"""An event gets a new schedule just as its last run begins, and is then disabled on the primary alone.

The replicas' log nodes pause, so that the `ALTER EVENT` spans that moment. In the control it comes well before.
It depends on timing. It is played on request.
"""

import signal
import threading
import time

from lib import CONTROL, verdict, with_probe

cluster = with_probe(cnf="event_scheduler = ON")
primary, replicas = cluster.roles()
pause = lambda number: [cluster.send(f"m{it}/log", number) for it in replicas]
owner = dict(member=primary, user=None)
due = int(time.time()) + 5
moment = time.strftime("%F %T", time.gmtime(due))
cluster.sql(
    "SET time_zone = '+00:00'", f"CREATE EVENT e ON SCHEDULE AT '{moment}' ON COMPLETION PRESERVE DO DO 0", **owner
)
time.sleep(0 if CONTROL else max(0, due - 0.6 - time.time()))
pause(signal.SIGSTOP)
threading.Timer(1.2, pause, [signal.SIGCONT]).start()
answer = cluster.ask("ALTER EVENT e ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01'", **owner)
time.sleep(3)
cluster.settle()
states = {it: cluster.sql("SELECT status FROM mysql.event", member=it, user=None)[0][0] for it in cluster.members}
verdict(
    len({it == "DISABLED" for it in states.values()}) > 1,
    f"the primary is {primary}, the change gave {answer}, and the event is {states}",
)
