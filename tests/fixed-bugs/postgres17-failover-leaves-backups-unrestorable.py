"""On PostgreSQL 17 and 18, a `CREATE DATABASE` that meets a failover makes all later backups of that member unrestorable.

It is played on request. It needs PG17_PROGRAMS and PG17_LIBRARY: see pgkit.py. On 16 that member can give no copy at all, so another is asked.

1. The primary is cut off. A client sends it `CREATE DATABASE`, and gets no answer.
2. The cut heals. The member is a replica again, status is healthy, and `synod verify` passes.
3. `backup create` takes a backup from that member, and succeeds.
4. `synod restore`.

Expected: the restored cluster has the payment.
What happens: the restore fails, at a file `pg_filenode.map.tmp` that the server has left behind.
With `control` the statement is a `CREATE TABLE`.
"""

import glob
import os

os.environ.setdefault("PG_MAJOR", "17")

from lib import CONTROL, PORT, WORK, need, verdict, wait_for
from pgcommits import Background
from pgkit import Pg

cluster = Pg().create(relays=True)
cluster.roles()
# Of equal replicas, a backup is taken from the first.
cluster.switch_to(1)
cluster.sql("CREATE TABLE payment (id int)", "INSERT INTO payment VALUES (1)")
session = cluster.connect()
for link in cluster.links_of(1):
    link.cut()
creation = Background(
    lambda: session.execute("CREATE TABLE tenant ()" if CONTROL else "CREATE DATABASE tenant TEMPLATE template0")
)
wait_for("another primary", lambda: "primary" in (cluster.role(2), cluster.role(3)))
need(creation.within(15) != "ok", "the statement was acknowledged")
for link in cluster.links_of(1):
    link.cut(False)
cluster.roles()
wait_for("a healthy cluster", lambda: cluster.synod("status").startswith("healthy"))
cluster.must("verify")
print("left behind:", glob.glob("m*/store/engine/data/base/*/*.tmp", root_dir=cluster.dir))

status, said = cluster.command("backup", "create", "--to", f"{WORK}/place")
if status:
    verdict(True, f"the backup failed: {said[-400:]}")
restored = Pg("restored", PORT + 100)
status, said = restored.restore(f"{WORK}/place")
verdict(status or restored.up().sql("SELECT id FROM payment") != [(1,)], f"the restore gave {status}: {said[-400:]}")
