"""The primary's postmaster hangs as it opens a file of settings, here a pipe. No login is answered, and status says healthy.

In the control the file stays as it is. It depends on timing. It is played on request.
"""

import os
import signal

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
primary, _ = cluster.roles()
if not CONTROL:
    os.remove(path := f"{cluster.data(primary)}/postgresql.auto.conf")
    os.mkfifo(path)
    os.chmod(path, 0o644)
os.kill(cluster.postmaster(primary), signal.SIGHUP)
answer = cluster.ask("SELECT 1", member=primary, connect_timeout=2)
health = cluster.status()["health"]
verdict(answer != [(1,)] and health == "healthy", f"a login got {answer}, and status then said {health}")
