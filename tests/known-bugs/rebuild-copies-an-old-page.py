"""A MariaDB replica's disk has lost a page's last write, and the server still has the right page in memory. Another member is rebuilt from it.

Expected: the rebuilt member has the payment. Seen: the copy has the old page and no note of it, so the member serves the old balances
until the comparison reaches them. The control loses no write.
It is played on request.
"""

from lib import ACCOUNTS, CONTROL, SHORT_LOG, verdict, wait_for, with_probe
from lostwrite import PAID, balances, pay

cluster = with_probe(store__compare_interval="0s", **SHORT_LOG)
cluster.sql(ACCOUNTS)
pay(cluster, not CONTROL)
other = cluster.replicas()[1]
cluster.trim()
cluster.lose_rows(other)
cluster.start(other, parts=["store"])
seen = wait_for("the member", lambda: balances(cluster, other), 120)
verdict(seen != PAID, f"the rebuilt member has {seen}, and the cluster {balances(cluster)}")
