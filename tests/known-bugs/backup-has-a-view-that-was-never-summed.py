"""A view's file is damaged on a MariaDB member that has no sums of such files yet, as after an upgrade.
Its backup is taken, and passes `backup verify`. The control has the sums.

It is played on request.
"""

import os
import signal

from lib import CONTROL, Cluster, need, read, synod, verdict, write

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE VIEW v AS SELECT 1234 AS fee")
cluster.kill("m1/store", signal.SIGTERM)
rows = f"{cluster.dir}/m1/store/engine"
before = os.stat(view := f"{rows}/d/v.frm")
write(view, read(view).replace("select 1234", "select 9234"))
os.utime(view, ns=(before.st_atime_ns, before.st_mtime_ns))
if not CONTROL:
    os.remove(f"{rows}/synod-texts")
cluster.start(1, parts=["store"])
cluster.roles()
need(cluster.sql("SELECT fee FROM v", member=1) == ((9234,),), "the view is not damaged")
status, said = cluster.command("backup", "create", "--to", "place")
if status == 0:
    status, said = synod("backup", "verify", "--from", "place")
verdict(status == 0, said[-500:])
