"""On PostgreSQL, a power cut soon after a change of primary tears pages that no replica can mend.

A promoted server logs whole pages only from its own last restart point on, until its first checkpoint begins. That
waits for a restart point that is still running, which is spread over minutes. The other members may have a later
checkpoint, and replay from there. So they get changes with no image before them, and one torn page costs each its rows.

All members lose their power here, and the primary's disk comes back empty. The case `disks-stay` keeps that disk.
Expected: no member gives up its rows, and every commit is there. In the control, the successor has finished its restart
point.
"""

import signal
import sys
from pathlib import Path

from lib import CONTROL, need, one_line, verdict, wait, wait_for
from stresskit import Rig, sh

ROWS, HALF = 2000, 4096
CONF = "shared_buffers = 16MB\ncheckpoint_timeout = 30s\nlog_checkpoints = on\nautovacuum = off"
PAY = "UPDATE account SET balance = balance + 1"
rig = Rig("postgres", cnf=CONF)
cluster = rig.c


def checkpoint(member):
    rig.sql("SELECT 1", n=member)
    cluster.sql("CHECKPOINT", member=member, **cluster.superuser())


def is_in_restart_point(member):
    said = rig.said(member)
    return said.rfind("restartpoint starting: time") > said.rfind("restartpoint complete")


def tear(file, written):
    """Of one page that was written and not synced, the disk has got only the first half."""
    kept = file.read_bytes()
    halves = range(HALF, len(kept), 2 * HALF)
    second = need([at for at in halves if kept[at : at + HALF] != written[at : at + HALF]], "all was synced")[0]
    with open(file, "r+b") as out:
        out.seek(second - HALF)
        out.write(written[second - HALF : second])


def gave_up():
    lines = {n: [it for it in rig.said(n).splitlines() if "rows are damaged" in it] for n in cluster.members}
    return {n: one_line(found[0].partition("FATAL:")[2] or found[0], 70) for n, found in lines.items() if found}


first = rig.well()
successor, third = (n for n in cluster.members if n != first)
rig.sql(
    "CREATE TABLE account (id INT, balance INT, name CHAR(100)) WITH (fillfactor = 20)",
    f"INSERT INTO account SELECT n, 0, '' FROM generate_series(1, {ROWS}) n",
    "CREATE TABLE report AS SELECT ''::CHAR(1000) FROM generate_series(1, 20000)",
)
cluster.sql("CREATE EXTENSION pg_prewarm", **cluster.superuser())
checkpoint(first)
# These pages keep the restart point busy.
rig.sql("CREATE TABLE other AS SELECT ''::CHAR(1000) FROM generate_series(1, 7000)")
wait_for("the successor's own restart point", lambda: is_in_restart_point(successor), 90)
rig.sql(PAY)
for member in (first, third, *([successor] if CONTROL else [])):
    checkpoint(member)
cluster.must("switchover", "--to", successor)
wait_for("the new primary", lambda: rig.well(0) == successor)
wait_for("a payment", lambda: not rig.sql(PAY))
need(CONTROL or is_in_restart_point(successor), "the restart point has ended too soon")
for member in (first, third):
    # Reading makes the server write its changed pages, as any busy server does all the time.
    wait_for("a strong read", lambda member=member: rig.sql(*["SELECT pg_prewarm('report')"] * 6, n=member))

table = rig.sql("SELECT pg_relation_filepath('account')")[0][0]
files = {n: Path(rig.home(n), "store/engine/data", table) for n in cluster.members}
for member in cluster.members:
    rig.send(member, signal.SIGSTOP)
written = {n: files[n].read_bytes() for n in cluster.members}
rig.cut_power(cluster.members, torn=False)
for member in cluster.members:
    sh(f"for n in $(seq 200); do umount {rig.home(member)} && exit; sleep 0.1; done; exit 1")
    rig.mount(member)
    if member == successor and "disks-stay" not in sys.argv:
        sh(f"cd {rig.home(member)} && rm -r log store")
    elif member != successor:
        tear(files[member], written[member])
    rig.boot(member)
total = wait(lambda: rig.ask("SELECT sum(balance) FROM account") == [(2 * ROWS,)], 60)
wait(lambda: gave_up() or rig.well(0), 60)
status = one_line(cluster.synod("status").splitlines()[0], 200)
verdict(gave_up() or not total, f"the commits are there: {bool(total)}; rows given up: {gave_up()}; {status}")
