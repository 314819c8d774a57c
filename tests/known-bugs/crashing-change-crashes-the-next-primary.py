"""A schema change kills each MariaDB server on which it takes effect. The next primary takes it over, and dies too.
In the control it kills only the first.

It is played on request.
"""

import signal

from lib import CONTROL, ambush, failed, need, verdict, wait, with_probe

cluster = with_probe(env=ambush(signal.SIGKILL))
armed = [cluster.primary()] if CONTROL else cluster.members
cluster.arm(*armed)
need(failed(cluster.ask("CREATE TABLE fatal (id INT PRIMARY KEY)")), "the primary was not killed")
wait(cluster.takes_writes, 20)
dead = [it for it in armed if not cluster.is_armed(it)]
verdict(len(dead) > 1, f"it killed the servers of {dead}")
