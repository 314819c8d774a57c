"""On the row store the ID of an `UPDATE` that leaves its row as it was reads `committed`.

Expected: `aborted`, as on MariaDB. With `control` it matches no row.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, need, verdict

cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1)
cluster.sql(*ACCOUNTS.split("; "))
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, "UPDATE account SET balance = balance WHERE id = 1" + " AND balance >= 500" * CONTROL)
    need(session.affected_rows() == 0, "a row has changed")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "committed", f"no row has changed, and the ID reads {status}")
