"""A replica's disk loses the `_init` file of an unlogged table, and that member later becomes the primary. The table must work, or the member be rebuilt.

The control leaves the file alone.
"""

import os
import time

from lib import CONTROL, verdict, wait
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE UNLOGGED TABLE session (id int)")
[(path,)] = cluster.sql("SELECT pg_relation_filepath('session')")
cluster.checkpoint_all()
time.sleep(3)  # The census has taken in that checkpoint.
_, (victim, _) = cluster.roles()
cluster.kill(f"m{victim}/store", 15)
# There is none if such tables are made logged.
if not CONTROL and os.path.exists(file := f"{cluster.data(victim)}/{path}_init"):
    os.remove(file)
cluster.start(victim, parts=["store"])
cluster.roles()
cluster.make_primary(victim)
cluster.roles()
INSERT = "INSERT INTO session VALUES (1)"
works = wait(lambda: cluster.ask(INSERT) == [], 30, 1)
verdict(
    not works,
    f"an insert gives {cluster.ask(INSERT)}; rebuilt: {cluster.gave_up()}; status: {cluster.synod('status').splitlines()[0]}",
)
