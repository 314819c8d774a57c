"""On PostgreSQL, a power cut amid `CREATE INDEX` makes the primary give up its sound rows.

The build writes its pages before their WAL, so no replay mends one that is torn. The file is an orphan that nothing
will ever read, but the scrub calls it damage. With the case `alone` the cluster has one member, which then serves
nothing for good.

Expected: the member keeps its rows, and a whole scrub passes. In the control, the power cut tears no page.
It is played on request.

More cases: alone
"""

import os
import re
import signal
import sys
import threading
import urllib.request
from pathlib import Path

import lib
from lib import CONTROL, need, one_line, read, verdict, wait, wait_for
from stresskit import Rig, sh

ROWS, HALF = 400000, 4096
lib.MEMBERS = (1,) if "alone" in sys.argv else lib.MEMBERS
options = ("--members", len(lib.MEMBERS))
rig = Rig("postgres", cnf="shared_buffers = 1MB", options=options, store__scrub_interval="1s")
cluster, member = rig.c, rig.well()


def scrubs():
    address = re.search(r'\[store\].*?metrics = "([^"]+)"', read(cluster.config(member)), re.DOTALL)[1]
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        return float(re.search(r"^synod_store_scrubs_total\S* (\S+)", page.read().decode(), re.MULTILINE)[1])


def gave_up():
    return re.search("the rows are damaged.*", rig.said(member))


rig.sql(f"CREATE TABLE place AS SELECT md5(n::text) name FROM generate_series(1, {ROWS}) n")
folder = Path(rig.home(member), "store/engine/data", rig.sql("SELECT pg_relation_filepath('place')")[0][0]).parent
before = set(folder.iterdir())
threading.Thread(target=rig.ask, args=["CREATE INDEX ON place USING spgist (name)"], daemon=True).start()
new_files = lambda: [it for it in set(folder.iterdir()) - before if it.stat().st_size > 2 << 20]
index = wait_for("the build", new_files)[0]
# The kernel may write a file back at any time.
with open(index, "rb") as file:
    os.fdatasync(file.fileno())
size = index.stat().st_size
wait_for("more of the build", lambda: index.stat().st_size > size + (1 << 18))
rig.send(member, signal.SIGSTOP)
written = index.read_bytes()
rig.cut_power([member], torn=False)
sh(f"for n in $(seq 200); do umount {rig.home(member)} && exit; sleep 0.1; done; exit 1")
rig.mount(member)
kept = index.read_bytes()
is_unsynced = lambda at: kept[at : at + HALF] != written[at : at + HALF]
starts = range(0, len(kept) - HALF, 2 * HALF)
pages = need([at for at in starts if is_unsynced(at) and is_unsynced(at + HALF)], "all was synced")
if not CONTROL:
    with open(index, "r+b") as file:
        file.seek(pages[-1])
        file.write(written[pages[-1] : pages[-1] + HALF])
rig.boot(member)
if len(cluster.members) == 1:
    wait_for("the vouch", lambda: cluster.command("member", "vouch")[0] == 0)


def is_scrubbed():
    # These come by themselves every five minutes.
    for at in (0, member):
        cluster.sql("CHECKPOINT", member=at, **cluster.superuser())
    return scrubs() >= 2


wait_for("a whole scrub", lambda: gave_up() or is_scrubbed(), 90)
count = wait(lambda: rig.ask("SELECT count(*) FROM place") == [(ROWS,)], 30)
verdict(gave_up() or not count, f"the rows are served: {bool(count)}; {one_line(gave_up() and gave_up()[0], 150)}")
