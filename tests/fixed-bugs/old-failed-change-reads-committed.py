"""On MariaDB a failed schema change reads `committed` after 10,000 later ones have failed, since members list no more than that.

Expected: `void` or `forgotten`. It takes minutes. With `control` only ten more fail.
"""

from lib import CONTROL, Cluster, must, need, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    for _ in range(11 if CONTROL else 10_001):
        need(run(session, "CREATE DATABASE d") == 1007, "the change has not failed")
    [(status,)] = must(session, f"SELECT synod_txn_status('{txn}')")
verdict(status == "committed", f"the first failed change reads {status}")
