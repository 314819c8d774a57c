"""A MariaDB replica's disk loses a page's last write, and the notes of its pages too. That member serves the old balances.

Expected: it has the payment, or refuses. The control keeps the notes. It is played on request.
"""

import glob
import os

from lib import ACCOUNTS, CONTROL, need, verdict, wait_for, with_probe
from lostwrite import PAID, balances, pay

cluster = with_probe(store__compare_interval="0s")
cluster.sql(ACCOUNTS)
member = cluster.replicas()[0]
pay(cluster, is_lost=True)
cluster.kill(f"m{member}/store")
notes = need(glob.glob(f"{cluster.dir}/m{member}/store/engine/synod-origin-pages-*"), "there are no notes")
for path in [] if CONTROL else notes:
    os.remove(path)
cluster.start(member, parts=["store"])
seen = wait_for("the member", lambda: balances(cluster, member), 120)
verdict(seen != PAID, f"the member has {seen}, and the cluster {balances(cluster)}")
