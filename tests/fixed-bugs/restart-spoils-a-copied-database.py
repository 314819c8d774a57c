"""A database is copied with `STRATEGY file_copy`, and a table of the original is then emptied. Both replicas are restarted in
good order, one after the other. The copy must keep its 1,000 rows on every member.

Each replica copies the original once more as it replays, in the state that it has now. So the copy's rows are gone there, and the
two replicas then outvote the primary, which has the only good rows. The control restarts nobody.
With the case `drop`, the original is dropped instead, and the replicas lose the whole copy.

More cases: drop
"""

import sys

from lib import CONTROL, verdict, wait, wait_for
from pgmember import Members

cluster = Members().create(store__compare_interval="10s")
cluster.sql("CREATE DATABASE ledger")
cluster.sql("CREATE TABLE payment AS SELECT generate_series(1, 1000) id", "VACUUM payment", dbname="ledger")
cluster.checkpoint_all()
primary, replicas = cluster.roles()
if isinstance(refusal := cluster.ask("CREATE DATABASE last_year TEMPLATE ledger STRATEGY file_copy"), str):
    verdict(False, f"it is refused: {refusal}")
if "drop" in sys.argv:
    cluster.sql("DROP DATABASE ledger")
else:
    cluster.sql("TRUNCATE payment", dbname="ledger")

counts = lambda: {it: cluster.strong("SELECT count(*) FROM payment", it, dbname="last_year") for it in cluster.members}
wait_for("all members to have the copy", lambda: all(it == [(1000,)] for it in counts().values()))
if not CONTROL:
    cluster.restart(*replicas)
after = counts()
is_lost = any(it != [(1000,)] for it in after.values())
if is_lost and "drop" not in sys.argv:
    wait(cluster.gave_up, 60)
    cluster.roles()
verdict(
    is_lost,
    f"member {primary} was the primary; after the restarts {after}; in the end, through the router "
    f"{cluster.ask('SELECT count(*) FROM payment', dbname='last_year')}; {cluster.gave_up()}",
)
