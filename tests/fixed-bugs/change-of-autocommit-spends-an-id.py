"""On the row store with autocommit off, a read and then `SET autocommit = 1` spend the ID, so the payment after them reads `aborted`.

Expected: any other answer. With `control` there is no read.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
cluster.sql(*ACCOUNTS.split("; "))
with cluster.connect() as session:
    [(txn,)] = must(session, "SET autocommit = 0", "SELECT synod_txn_id()")
    must(session, *["SELECT * FROM account"] * (not CONTROL), "SET autocommit = 1")
    must(session, "UPDATE account SET balance = 70 WHERE id = 1")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "aborted", f"the ID of the payment reads {status}")
