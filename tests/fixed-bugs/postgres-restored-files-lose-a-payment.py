"""A PostgreSQL member's disk is restored from a file backup of its running machine, and all members lose a payment.

The backup reads a replica's table files, and its other files later. A payment and a checkpoint fall in between, as in any
backup that takes minutes. The disk is lost, and the backup is put on an empty one, which the runbook calls safe.
The member later becomes the primary, and another account on the same page is updated.

Expected: the member is rebuilt or refuses, and every member has the payment.
Seen: it serves the old balance, its next write takes the payment from the other two, and `synod verify` passes.
In the control the backup reads the table files after the checkpoint.
"""

import os

from lib import CONTROL, WORK, command, need, verdict, wait_for
from pgscene import checkpoint_everywhere, strong_read, verified
from postgres import Postgres

BALANCE = "SELECT balance FROM account WHERE id = 1"
cluster = Postgres().create("--lease", "3s")
cluster.sql("CREATE TABLE account (id INT PRIMARY KEY, balance INT)", "INSERT INTO account VALUES (1, 100), (2, 100)")
checkpoint_everywhere(cluster)
member = cluster.replicas()[0]
store = f"{cluster.dir}/m{member}/store"


def back_up(name, *what):
    # The status 1 says that a file has changed while it was read.
    need(command("tar", "-C", store, "-cf", f"{WORK}/{name}.tar", *what)[0] in (0, 1), "tar has failed")


if not CONTROL:
    back_up("tables", "./engine/data/base")
cluster.sql("UPDATE account SET balance = 70 WHERE id = 1")
checkpoint_everywhere(cluster)
if CONTROL:
    back_up("tables", "./engine/data/base")
back_up("rest", "--exclude=./engine/data/base", ".")

cluster.lose_rows(member)
os.mkdir(store, 0o700)
for name in ("rest", "tables"):
    need(command("tar", "-C", store, "-xpf", f"{WORK}/{name}.tar")[0] == 0, "tar has failed")
cluster.start(member, parts=["store"])
first = strong_read(cluster, member, BALANCE, 90)
if first:
    cluster.make_primary(member)
wait_for("a write", lambda: cluster.sql("UPDATE account SET balance = 101 WHERE id = 2", "SELECT 1"))
last = {it: strong_read(cluster, it, BALANCE) for it in cluster.members}
is_lost = [(100,)] in (first, *last.values())
verdict(
    is_lost, f"70 was acknowledged; the restored member read {first}; then all read {last}; verify {verified(cluster)}"
)
