"""The primary's postmaster gets SIGTERM, as from a plain `kill` or a daemon that frees memory, while one idle session of a pool is open.
From then on that server refuses every login. Another member must take over within 10 s.

To PostgreSQL that signal means "stop once all clients have left". The store sees nothing wrong and keeps the lease, so no new client
can write for as long as that one session stays. The control sends SIGINT.
"""

import os
import signal
import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE TABLE probe (id int)")
primary, _ = cluster.roles()
pooled = cluster.connect()
os.kill(cluster.postmaster(primary), signal.SIGINT if CONTROL else signal.SIGTERM)
began = time.monotonic()
time.sleep(0.5)
writes = wait(lambda: cluster.sql("INSERT INTO probe VALUES (1)", connect_timeout=2) == [], 45)
gap = time.monotonic() - began
status = cluster.synod("status").split("\n")[0]
verdict(
    not writes or gap > 15,
    f"new clients could not write for {'over ' * (not writes)}{gap:.1f} s; status says: {status}",
)
