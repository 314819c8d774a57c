"""A PostgreSQL store reloads an options file with a wrong value. Status says healthy, and the store's next start fails.

Expected: status tells of the file, or the store starts with the settings that it had. The control's value is right.
It is played on request.
"""

import signal

from lib import CONTROL, verdict, wait, wait_for
from pgmember import Members

cluster = Members().create(conf="work_mem = '5MB'")
member = cluster.roles()[1][0]
cluster.set_conf(f"work_mem = '{'6MB' if CONTROL else '6 megs'}'")
cluster.send(f"m{member}/store", signal.SIGHUP)
wait_for("the reload", lambda: "work_mem" in cluster.output(member))
is_told = wait(lambda: "options" in cluster.synod("status"), 10, 1)
health = cluster.status()["health"]
cluster.kill(f"m{member}/store", signal.SIGTERM)
cluster.start(member, parts=["store"])
serves = wait(lambda: cluster.role(member), 30)
verdict(not is_told and not serves, f"status said {health}, and after a restart the member's role is {serves}")
