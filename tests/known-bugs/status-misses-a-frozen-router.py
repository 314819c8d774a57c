"""The only router is frozen, and `synod status` on another machine says nothing of it. In the control it is killed.

It is played on request.
"""

import signal

from lib import CONTROL, Cluster, verdict, wait, wait_for

cluster = Cluster().create("--lease", "3s", engine="rowstore")
wait_for("a healthy cluster", lambda: cluster.command("status")[0] == 0)
cluster.send("router", signal.SIGKILL if CONTROL else signal.SIGSTOP)
is_noticed = wait(lambda: "router" in cluster.operator("status").lower(), 20)
verdict(not is_noticed, cluster.operator("status"))
