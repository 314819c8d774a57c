"""On PostgreSQL, a start blanks a damaged page of committed rows, and the member then answers without them.

The first start after an upgrade makes the folder of notes, and then reads all files to fill it. If it is interrupted,
the next start takes each file that has no notes yet for an unfinished build, and blanks every page of it that fails its
checksum. Here the cluster has one member, and one bit has flipped in a table's first page.

Expected: no read gets fewer rows than were committed. In the control, the first start is not interrupted.
OLD_SYNOD names a release that keeps no notes. It is played on request.
"""

import os
import signal

import lib
from lib import CONTROL, need, spawn, verdict, wait_for
from pgmember import Members

ROWS, NEW = 1000, lib.SYNOD
lib.SYNOD = need(os.environ.get("OLD_SYNOD"), "set OLD_SYNOD")
cluster = Members().create(members=1)
cluster.sql(f"CREATE TABLE payment AS SELECT generate_series(1, {ROWS}) id", "VACUUM FREEZE payment")
table = cluster.sql("SELECT pg_relation_filepath('payment')")[0][0]
cluster.admin("CHECKPOINT")
cluster.kill("m1/store", signal.SIGTERM)
with open(f"{cluster.data(1)}/{table}", "r+b") as file:
    file.seek(8000)
    byte = file.read(1)[0]
    file.seek(8000)
    file.write(bytes([byte ^ 1]))


def start():
    return spawn(f"{cluster.dir}/m1/store.out", NEW, "store", "--config", cluster.config(1))


store = start()
if not CONTROL:
    notes = f"{cluster.data(1)}/pgsql_tmp_synod_notes"
    need(lib.wait(lambda: os.path.exists(notes), 90, 0.001), "no folder of notes")
    store.kill(), store.wait()
    need(not os.path.exists(f"{notes}/{table.replace('/', '-')}"), "the start has got too far")
    start()
answers = []


def is_decided():
    answers.append(cluster.ask("SELECT count(*) FROM payment"))
    return isinstance(answers[-1], list) or "checksum verification failed" in cluster.output(1)


wait_for("an answer", is_decided, 90)
is_wrong = isinstance(answers[-1], list) and answers[-1] != [(ROWS,)]
verdict(is_wrong, f"of {ROWS} rows: {answers[-1]}; blanked: {'is blanked' in cluster.output(1)}; {cluster.gave_up()}")
