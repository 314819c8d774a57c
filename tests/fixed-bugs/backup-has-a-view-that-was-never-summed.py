"""A view's file is damaged on a MariaDB member that has no sums of such files yet, as after an upgrade.
Its backup is taken, and passes `backup verify`. The control has the sums.
In `sound` the file is left alone, and the backup must be made and pass.

It is played on request.

More cases: sound
"""

import os
import signal
import sys

from lib import CONTROL, Cluster, need, read, synod, verdict, write

cluster = Cluster().create("--lease", "3s", members=1)
FEE = 1234 if "sound" in sys.argv else 9234
cluster.sql("CREATE VIEW v AS SELECT 1234 AS fee")
cluster.sql(r"""CREATE VIEW odd AS SELECT 'é\n\r\t\0\Z\\''"' AS `a\b'""" + "\nc`", "RENAME TABLE odd TO other")
cluster.kill("m1/store", signal.SIGTERM)
rows = f"{cluster.dir}/m1/store/engine"
before = os.stat(view := f"{rows}/d/v.frm")
write(view, read(view).replace("select 1234", f"select {FEE}"))
os.utime(view, ns=(before.st_atime_ns, before.st_mtime_ns))
if not CONTROL:
    os.remove(f"{rows}/synod-texts")
cluster.start(1, parts=["store"])
cluster.roles()
need(cluster.sql("SELECT fee FROM v", member=1) == ((FEE,),), "the view is not as it should be")
status, said = cluster.command("backup", "create", "--to", "place")
if status == 0:
    status, said = synod("backup", "verify", "--from", "place")
verdict((status == 0) != (FEE == 1234), said[-500:])
