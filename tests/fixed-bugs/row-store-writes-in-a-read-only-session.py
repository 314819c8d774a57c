"""On the row store, an earlier `SET TRANSACTION` outlasts a later `SET SESSION TRANSACTION`, unlike on MariaDB.

Steps: `SET TRANSACTION READ WRITE`, `SET SESSION TRANSACTION READ ONLY`, and a `DELETE`.
Expected: 1792, as a stock server gives. Before the fix: the row is deleted. With the two modes swapped, a sound write gets 1792.
With `control` the first statement is left out.
"""

from lib import ACCOUNTS, CONTROL, Cluster, Stock, failed, run, verdict

STEPS = ["SET TRANSACTION READ WRITE", "SET SESSION TRANSACTION READ ONLY", "DELETE FROM account WHERE id = 1"]
cluster, stock = Cluster().create("--lease", "3s", engine="rowstore", members=1), Stock("stock")
cluster.sql(ACCOUNTS)
stock.sql("CREATE DATABASE d", "USE d", ACCOUNTS)
sessions = (stock.connect(database="d"), cluster.connect())
theirs, ours = ([run(session, it) for it in STEPS[CONTROL:]][-1] for session in sessions)
verdict(theirs != ours, f"MariaDB answers {theirs}, and the row store {ours if failed(ours) else 'OK'}")
