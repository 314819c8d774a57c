"""A PostgreSQL replica's disk loses a page's last write, and the notes of its pages too. That member serves the old balances.

Expected: it has the payment, or refuses. The control keeps the notes. It is played on request.
"""

import shutil

from lib import ACCOUNTS, CONTROL, verdict, wait_for
from lostwrite import PAID, balances, pay
from pgmember import Members

cluster = Members().create(store__compare_interval="0s")
cluster.sql(ACCOUNTS)
member = cluster.roles()[1][0]
pay(cluster, is_lost=True)
cluster.checkpoint_all()
cluster.kill(f"m{member}/store")
if not CONTROL:
    wait_for("the notes to go", lambda: not shutil.rmtree(f"{cluster.data(member)}/pgsql_tmp_synod_notes"))
cluster.start(member, parts=["store"])
cluster.catch_up(member)
seen = wait_for("the member", lambda: balances(cluster, member), 120)
verdict(seen != PAID, f"the member has {seen}, and the cluster {balances(cluster)}")
