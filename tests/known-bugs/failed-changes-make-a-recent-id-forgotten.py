"""On MariaDB, a recent payment reads `forgotten` once over 10,000 later schema changes have failed.

Expected: `committed`, throughout `log.outcome_retention`. In the control only ten fail. It is played on request.
"""

from lib import CONTROL, Cluster, must, need, run, small_disk, verdict

small_disk("fast", "2g")
cluster = Cluster("fast/c").create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
with cluster.connect(1) as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, "INSERT INTO payment VALUES (1)")
    for _ in range(10 if CONTROL else 10_001):
        need(run(session, "CREATE DATABASE d") == 1007, "the change has not failed")
    [(status,)] = must(session, f"SELECT synod_txn_status('{txn}')")
verdict(status != "committed", f"the payment reads {status}")
