"""A MariaDB backup with an old value of a sequence is confirmed, passes `backup verify`, and is restored.

The only replica's disk has lost the sequence's last write.

Expected: the backup is not confirmed, or the restored cluster gives no value twice. The control leaves the page alone.
"""

import os
import signal

from lib import CONTROL, PAGE, PORT, Cluster, synod, verdict, wait, with_probe

cluster = with_probe(members=2)
cluster.sql("CREATE SEQUENCE invoice NOCACHE")
[member] = cluster.replicas()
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
restored = Cluster("restored", PORT + 50)
for status, said in (
    cluster.command("backup", "create", "--to", "place"),
    synod("backup", "verify", "--from", "place"),
    restored.restore("place"),
):
    if status:
        verdict(False, said)
[(again,)] = restored.up().sql("SELECT NEXTVAL(invoice)")
verdict(again in given, f"the backup is confirmed and verified; after {given} the restored cluster gives {again}")
