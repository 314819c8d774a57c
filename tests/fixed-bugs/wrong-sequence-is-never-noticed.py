"""One MariaDB member's disk loses the last write of a sequence. No comparison covers sequences.

Expected: `synod verify` finds it, or no value is given twice.
Seen: it passes, and as the primary that member gives used values again. The control leaves the page alone.
"""

import os
import signal

from lib import CONTROL, PAGE, failed, verdict, wait, with_probe

cluster = with_probe()
cluster.sql("CREATE SEQUENCE invoice NOCACHE")
member = cluster.replicas()[0]
path = f"{cluster.dir}/m{member}/store/engine/d/invoice.ibd"
cluster.catch_up(member)
cluster.restart(member)
with open(path, "rb") as file:
    old = file.read()[3 * PAGE : 4 * PAGE]
given = [cluster.sql("SELECT NEXTVAL(invoice)")[0][0] for _ in range(5)]
cluster.catch_up(member)

cluster.kill(f"m{member}/store", signal.SIGTERM)
before = os.stat(path)
if not CONTROL:
    with open(path, "r+b") as file:
        file.seek(3 * PAGE)
        file.write(old)
os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
cluster.start(member, parts=["store"])
wait(lambda: cluster.role(member), 90)
status, said = cluster.command("verify")
if status:
    verdict(False, said)
cluster.make_primary(member)
again = cluster.ask("SELECT NEXTVAL(invoice)")
verdict(
    not failed(again) and again[0][0] in given,
    f"verify passes; after {given} comes {again}; later harm: {cluster.harm()}",
)
