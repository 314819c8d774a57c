"""On PostgreSQL, a start after a power cut blanks a damaged page of committed rows, and the member answers without them.

A rewrite or an index build syncs its new file by itself, and writes the notes at its commit. If a checkpoint came amid
it, no later one syncs those notes, and a power cut takes them. The start takes the file for an unfinished build, and
blanks every page of it that fails its checksum. Here one bit of one page has flipped on the primary's disk.

Expected: no read gets fewer rows than were committed. In the control, the kernel has written the notes before the cut.
With the case `index` the damaged file is a new index.

More cases: index
"""

import sys
from pathlib import Path

from lib import CONTROL, verdict, wait, wait_for
from stresskit import Rig, sh

ROWS = 1000
rig = Rig("postgres", cnf="autovacuum = off")
cluster, member = rig.c, rig.well()
rig.sql(f"CREATE TABLE payment AS SELECT generate_series(1, {ROWS}) id")
rig.sql("CREATE INDEX by_id ON payment (id)")
with rig.connect() as session, session.transaction():
    session.execute("CLUSTER payment USING by_id")
    # One comes by itself amid any long rewrite.
    cluster.sql("CHECKPOINT", **cluster.superuser())
name = "by_id" if "index" in sys.argv else "payment"
path = Path(rig.home(member), "store/engine/data", rig.sql(f"SELECT pg_relation_filepath('{name}')")[0][0])
cluster.sql("CHECKPOINT", **cluster.superuser())
if CONTROL:
    sh(f"sync -f {rig.home(member)}")
rig.cut_power([member], torn=False)
sh(f"for n in $(seq 200); do umount {rig.home(member)} && exit; sleep 0.1; done; exit 1")
rig.mount(member)
with open(path, "r+b") as file:
    file.seek(2 * 8192 + 8000)
    byte = file.read(1)[0]
    file.seek(2 * 8192 + 8000)
    file.write(bytes([byte ^ 1]))
rig.boot(member)
COUNT = ["SELECT count(*) FROM payment" + (" WHERE id > 0" if name == "by_id" else "")]
COUNT.insert(0, "SET enable_seqscan = off" if name == "by_id" else "SET enable_indexscan = off")
gave_up = lambda: "rows are damaged" in rig.said(member)
answers = []


def is_decided():
    answers.append(rig.ask(*COUNT, n=member))
    return gave_up() or isinstance(answers[-1], list) or "XX002" in answers[-1]


wait_for("an answer", is_decided, 90)
is_wrong, routed = not gave_up() and answers[-1] != [(ROWS,)], None
if is_wrong and wait(lambda: cluster.make_primary(member) or rig.well(0) == member, 30):
    routed = rig.ask(*COUNT)
    rig.ask("VACUUM payment", "INSERT INTO payment SELECT -n FROM generate_series(1, 500) n")
    everywhere = [rig.ask("SELECT count(*) FROM payment WHERE id + 0 > 0", n=n) for n in cluster.members]
    print("after a vacuum and an insert, the members have of the first rows:", everywhere)
blanked = "is blanked" in rig.said(member)
verdict(
    is_wrong, f"of {ROWS} rows: {answers[-1]}, and as the primary {routed}; blanked: {blanked}; rebuilt: {gave_up()}"
)
