"""All MariaDB members stop in good order, and come back with other inode numbers, as some file systems give at each mount.

Expected: writes go on. In the control that happens to one member. It is played on request.
"""

import os
import signal

from lib import CONTROL, command, succeed, verdict, with_probe

cluster = with_probe()
for part in ("store", "log"):
    for member in cluster.members:
        cluster.kill(f"m{member}/{part}", signal.SIGTERM)
for member in cluster.members[: 1 if CONTROL else None]:
    os.rename(folder := f"{cluster.dir}/m{member}", folder + ".before")
    succeed(command("cp", "-a", folder + ".before", folder))
cluster.start(*cluster.members)
gap = cluster.seconds_until(0, "INSERT INTO probe VALUES ()", 60)
verdict(gap is None, f"writes stopped for {'over 60' if gap is None else gap} s; {cluster.synod('status')}")
