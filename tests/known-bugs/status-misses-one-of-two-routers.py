"""One of two routers is killed, and `synod status` on another machine says nothing of it. In the control both are killed.

It is played on request.
"""

import re

from lib import CONTROL, PORT, SYNOD, Cluster, read, spawn, verdict, wait, wait_for, write

cluster = Cluster().create("--lease", "3s", engine="rowstore")
settings = re.sub(r"(?m)^(pid_file|metrics|reader) = .*", "", read(f"{cluster.dir}/router.toml"))
write(f"{cluster.dir}/second.toml", settings.replace(f':{PORT}"', f':{PORT + 60}"'))
second = spawn("second.out", SYNOD, "router", "--config", f"{cluster.dir}/second.toml")
wait_for("the second router", lambda: cluster.sql("SELECT 1", member=60))
wait_for("a healthy cluster", lambda: cluster.command("status")[0] == 0)
second.kill()
if CONTROL:
    cluster.kill("router")
is_noticed = wait(lambda: "router" in cluster.operator("status").lower(), 15)
verdict(not is_noticed, cluster.operator("status"))
