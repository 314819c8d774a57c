"""On PostgreSQL, one power cut to all can cost every member its rows, if a table has a hash index.

A vacuum's record for an overflow page names its bucket's first page without an image, and replay reads that page to
lock it. If a later change has left that page torn, replay stops before it comes to the image that would mend it. All
members replay the same.

Expected: no member gives up its rows, and every commit is there. In the control, the power cut tears no page.
In the case `squeeze` the vacuum also frees overflow pages, and a read through the index must find every row.

More cases: squeeze
"""

import signal
import sys
from pathlib import Path

from lib import CONTROL, need, verdict, wait, wait_for
from stresskit import Rig, sh

HALF = 4096
ROWS, GONE, LEFT = 1500, "id > 1450", 1351
if "squeeze" in sys.argv:
    ROWS, GONE, LEFT = 2000, "id BETWEEN 501 AND 700 OR id BETWEEN 1201 AND 1950", 951
rig = Rig("postgres", cnf="shared_buffers = 4MB\nautovacuum = off")
cluster = rig.c


def gave_up():
    return [member for member in cluster.members if "rows are damaged" in rig.said(member)]


cluster.sql("CREATE EXTENSION pg_prewarm", **cluster.superuser())
rig.sql(
    "CREATE TABLE report AS SELECT ''::CHAR(1000) FROM generate_series(1, 6000)",
    "CREATE TABLE payment (id INT, payer INT)",
    "CREATE INDEX by_payer ON payment USING hash (payer)",
    f"INSERT INTO payment SELECT n, 7 FROM generate_series(1, {ROWS}) n",
    "VACUUM payment",
    f"DELETE FROM payment WHERE {GONE}",
)
index = rig.sql("SELECT pg_relation_filepath('by_payer')")[0][0]
files = {n: Path(rig.home(n), "store/engine/data", index) for n in cluster.members}


def catch_up(member):
    end = rig.sql("SELECT pg_current_wal_flush_lsn()")[0][0]
    is_there = f"SELECT NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() >= '{end}'"
    wait_for("replay", lambda: rig.ask(is_there, n=member) == [(True,)])


def has_written(member):
    """Reading makes the server write its changed pages, as any busy server does all the time."""
    rig.ask(*["SELECT pg_prewarm('report')"] * 12, n=member)
    return files[member].read_bytes() != synced[member]


for member in (0, *cluster.members):
    catch_up(member)
    cluster.sql("CHECKPOINT", member=member, **cluster.superuser())
synced = {n: files[n].read_bytes() for n in cluster.members}
rig.sql("VACUUM payment", "DELETE FROM payment WHERE id <= 100", "VACUUM payment", "INSERT INTO payment VALUES (0, 7)")
rig.sql("CREATE TABLE last ()")
for member in cluster.members:
    catch_up(member)
    wait_for("the changed pages", lambda member=member: has_written(member))

for member in cluster.members:
    rig.send(member, signal.SIGSTOP)
written = {n: files[n].read_bytes() for n in cluster.members}
rig.cut_power(cluster.members, torn=False)
for member in cluster.members:
    sh(f"for n in $(seq 200); do umount {rig.home(member)} && exit; sleep 0.1; done; exit 1")
    rig.mount(member)
    # The kernel may have written more by itself, but nothing has made it.
    kept, new = synced[member], written[member]
    unsynced = [at for at in range(0, len(kept), 2 * HALF) if kept[at : at + HALF] != new[at : at + HALF]]
    with open(files[member], "r+b") as file:
        for at in need(unsynced, "all was synced") if not CONTROL else ():
            file.seek(at)
            file.write(new[at : at + HALF] + kept[at + HALF : at + 2 * HALF])
    rig.boot(member)
COUNTS = ("SELECT count(*) FROM payment", "SELECT count(*) FROM payment WHERE payer = 7")
count = wait(lambda: all(rig.ask("SET enable_seqscan = off", it) == [(LEFT,)] for it in COUNTS), 30)
wait(lambda: gave_up() or rig.well(0), 60)
verdict(gave_up() or not count, f"the commits are there: {bool(count)}; members that gave up their rows: {gave_up()}")
