"""Soon after a promotion, a table with a hash index is vacuumed and then reindexed. The primary then hands over, in good order. It must keep its rows.
Case `alone`: a cluster of one member is restarted instead. The control lets the term's first checkpoint end before the vacuum.

More cases: alone
"""

import sys

from lib import CONTROL, verdict, wait
from pgmember import Members

is_alone = "alone" in sys.argv
cluster = Members().create(members=1 if is_alone else 3)
cluster.sql(
    "CREATE TABLE payment (id int, account int) WITH (autovacuum_enabled = off)",
    "CREATE INDEX ON payment USING hash (account)",
    "INSERT INTO payment SELECT g, 7 FROM generate_series(1, 3000) g",
)
cluster.checkpoint_all()
# These dirty pages make the next promotion's checkpoint take minutes, as on any busy server.
cluster.sql("CREATE TABLE other_work AS SELECT g, repeat('x', 500) FROM generate_series(1, 30000) g")


def change_the_primary():
    primary, replicas = cluster.roles()
    if is_alone:
        cluster.kill("m1/store", 15)
        cluster.start(1, parts=["store"])
    else:
        cluster.make_primary(replicas[0])
    return primary


change_the_primary()
cluster.roles()
if CONTROL:
    cluster.admin("CHECKPOINT")
cluster.sql("DELETE FROM payment WHERE id > 2000", "VACUUM payment", "REINDEX TABLE payment")
former = change_the_primary()
wait(lambda: cluster.gave_up() or cluster.role(former), 40)
rows = wait(lambda: cluster.sql("SELECT count(*) FROM payment"), 20)
verdict(
    cluster.gave_up() or not rows, f"gave up their rows: {cluster.gave_up()}; payments: {rows or 'the cluster is down'}"
)
