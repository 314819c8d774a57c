"""30,000 transactions commit. The operator then sets `track_commit_timestamp = on` in the options file, and restarts the cluster with
`synod down` and `synod up`. It serves. Before the next checkpoint ends, it is restarted once more. It must come back with its rows.

No server can replay its WAL any more. Every member takes that for damage and gives its rows up, so nobody is left to rebuild from.
The control makes both restarts without the setting.
"""

from lib import CONTROL, need, verdict, wait
from pgmember import Members

cluster = Members().create(conf="")
cluster.sql("CREATE TABLE payment (id int PRIMARY KEY, note text)")
cluster.checkpoint_all()
cluster.sql(
    "DO $$BEGIN FOR id IN 1..30000 LOOP INSERT INTO payment VALUES (id, repeat('x', 200)); COMMIT; END LOOP; END$$"
)
count = lambda: cluster.sql("SELECT count(*) FROM payment", connect_timeout=3)

if not CONTROL:
    cluster.set_conf("track_commit_timestamp = on")
cluster.must("down")
cluster.up().roles()
need(count() == [(30000,)], "the first restart has failed")

cluster.must("down")
cluster.synod("up", timeout=30)
rows = wait(count, 30)
verdict(rows != [(30000,)] or cluster.gave_up(), f"it counts {rows}; {cluster.gave_up()}")
