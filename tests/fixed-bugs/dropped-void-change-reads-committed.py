"""On MariaDB a failed schema change reads `committed` once its member's list of void changes has dropped it.

This is `old-failed-change-reads-committed.py` in seconds: most of the later failures are written into the list by hand.
Expected: `forgotten`, also after a restart. A later failure must read `void`, and a later payment `committed`.
"""

from pathlib import Path

from lib import ACCOUNTS, Cluster, must, need, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)


def attempt(sql, answer):
    with cluster.connect(1) as session:
        [(txn,)] = must(session, "SELECT synod_txn_id()")
        need(run(session, sql) == answer, f"{sql} has ended otherwise")
    return txn


old = attempt("CREATE DATABASE d", 1007)
# A restart passes the changes behind the last commit again, and would list this one anew.
cluster.sql("UPDATE account SET balance = 80")
cluster.restart(1)
epoch, number = map(int, old.split("-"))
with Path(cluster.dir, "m1/store/engine/synod-void-changes").open("a") as voids:
    voids.writelines(f"{epoch}-{number + it}\n" for it in range(1, 10_100))
cluster.restart(1)
ids = [old, attempt("CREATE DATABASE d", 1007), attempt("UPDATE account SET balance = 70", ())]
cluster.restart(1)
said = [cluster.sql(f"SELECT synod_txn_status('{it}')", member=1)[0][0] for it in ids]
verdict(said != ["forgotten", "void", "committed"], f"the old failure, a new one and a payment read {said}")
