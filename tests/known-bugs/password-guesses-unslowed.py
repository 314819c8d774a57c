"""On MariaDB wrong passwords are not slowed, limited, logged or counted. The control is the row store, which does all
four.
"""

import time

from lib import CONTROL, Cluster, need, verdict

cluster = Cluster().create(engine="rowstore" if CONTROL else "mariadb")
began, count = time.monotonic(), 0
while time.monotonic() - began < 3:
    need(cluster.ask("SELECT 1", password=f"guess{count}") == 1045, "a guess was not denied")
    count += 1
rate, logged = count / (time.monotonic() - began), cluster.output().count("denied")
verdict(rate > 3 or not logged, f"one client made {rate:.0f} guesses a second, and {logged} lines were logged")
