"""A planned switchover empties PostgreSQL's unlogged tables, and so does an orderly stop of the whole cluster.

Expected: an acknowledged commit is on the next primary, or such a table is refused. A stock server keeps it through a clean stop.
Seen: no rows, and no error. The control's table is an ordinary one.
"""

from lib import CONTROL, SetupFailed, verdict, wait_for
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
cluster.sql("SELECT 1")
try:
    cluster.sql(f"CREATE {'' if CONTROL else 'UNLOGGED'} TABLE t (id INT PRIMARY KEY)")
except SetupFailed as refusal:
    verdict(False, f"it is refused: {refusal}")
counts = {}
for name, step in (
    ("switchover", lambda: cluster.make_primary(cluster.replicas()[0])),
    ("down and up", lambda: (cluster.must("down"), cluster.up())),
):
    cluster.sql("DELETE FROM t", "INSERT INTO t VALUES (1)")
    step()
    counts[name] = wait_for("a read", lambda: cluster.sql("SELECT count(*) FROM t"))[0][0]
verdict(0 in counts.values(), f"of one acknowledged row there are, after each step: {counts}")
