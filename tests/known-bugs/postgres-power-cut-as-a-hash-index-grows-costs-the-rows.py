"""On PostgreSQL, a power cut as a hash index grows makes the primary give up its sound rows.

A hash index reserves buckets by writing the last one's page past the buffers, before its WAL is chosen. No replay mends
that page if it is torn. The scrub calls it
damage. The cluster has one member, whose log is paused for a moment before the cut, as by a slow sync.

Expected: the member keeps its rows, and a whole scrub passes. In the control, the power cut tears no page.
It is played on request.
"""

import re
import signal
import time
import urllib.request
from pathlib import Path

import lib
from lib import CONTROL, one_line, read, verdict, wait, wait_for
from stresskit import Rig, sh

HALF = 4096
lib.MEMBERS = (1,)
rig = Rig("postgres", options=("--members", 1), store__scrub_interval="1s")
cluster = rig.c


def scrubs():
    address = re.search(r'\[store\].*?metrics = "([^"]+)"', read(cluster.config(1)), re.DOTALL)[1]
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        return float(re.search(r"^synod_store_scrubs_total\S* (\S+)", page.read().decode(), re.MULTILINE)[1])


def gave_up():
    return re.search("the rows are damaged.*", rig.said(1))


def checkpoint():
    cluster.sql("CHECKPOINT", **cluster.superuser())


rig.sql(
    "CREATE TABLE payment (id INT)",
    "INSERT INTO payment SELECT generate_series(1, 100)",
    "ANALYZE payment",
    "CREATE INDEX by_id ON payment USING hash (id) WITH (fillfactor = 10)",
)
index = Path(rig.home(1), "store/engine/data", rig.sql("SELECT pg_relation_filepath('by_id')")[0][0])
checkpoint()
size = index.stat().st_size
session = rig.connect()
session.pgconn.send_query(
    b"DO $$BEGIN PERFORM pg_sleep(1); INSERT INTO payment SELECT generate_series(101, 1500); END$$"
)
time.sleep(0.7)
rig.send(1, signal.SIGSTOP, "log")
wait_for("new buckets", lambda: index.stat().st_size > size, 10)
time.sleep(0.3)
rig.send(1, signal.SIGSTOP)
written = index.read_bytes()
rig.cut_power([1], torn=False)
sh(f"for n in $(seq 200); do umount {rig.home(1)} && exit; sleep 0.1; done; exit 1")
rig.mount(1)
first = next(at for at in range(size, len(written), 2 * HALF) if any(written[at : at + HALF]))
with open(index, "r+b") as file:
    # The disk has got all that was written, except for the second half of one page.
    file.seek(size)
    file.write(written[size:])
    if not CONTROL:
        file.seek(first + HALF)
        file.write(bytes(HALF))
rig.boot(1)
wait_for("the vouch", lambda: cluster.command("member", "vouch")[0] == 0)
wait_for("a whole scrub", lambda: gave_up() or checkpoint() or scrubs() >= 2, 90)
count = wait(lambda: rig.ask("SELECT count(*) FROM payment") == [(100,)], 15)
verdict(gave_up() or not count, f"the rows are served: {bool(count)}; {one_line(gave_up() and gave_up()[0], 150)}")
