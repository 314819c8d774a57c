"""A PostgreSQL adoption whose step 3 is undone and repeated ends as a healthy cluster without the commits in between.

Members 2 and 3 go down just as the old server is restarted as a standby. The cluster takes no writes, so the operator removes
`standby.signal` again, and the old server goes on. Member 1 has taken that restart for the handover, and founds the cluster
as soon as the others' log nodes are back. Their stores follow the old server, and catch up. The operator repeats step 3.

Expected: the cluster has every commit. In the control member 1 is down as well.
"""

import os
import time

from lib import CONTROL, need, succeed, verdict, wait
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", "INSERT INTO payment VALUES (1)", user="app")
cluster, result = old.lay_out()
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
down = (1, 2, 3) if CONTROL else (2, 3)
moving = old.begin_cut_over()
cluster.crash(*down)
succeed(old.restart_as_standby())
need(moving.wait(90), "the cut-over has succeeded without a majority")
time.sleep(5)
os.remove(f"{old.dir}/standby.signal")
succeed(old.pg_ctl("restart"))
old.sql("INSERT INTO payment VALUES (2)")
cluster.start(*down)
need(old.has_caught_up(len(down)), "the members do not follow again")
time.sleep(8)
succeed(old.hand_over())
is_healthy = wait(lambda: cluster.synod("status").startswith("healthy"), 60)
rows = [wait(lambda: as_app(cluster, "SELECT * FROM payment", member=it), 3) for it in cluster.members]
verdict(
    not is_healthy or rows != [[(1,), (2,)]] * 3, f"{cluster.synod('status').splitlines()[0]}; the members have {rows}"
)
