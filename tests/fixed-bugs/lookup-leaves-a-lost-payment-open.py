"""A lookup does not abort a payment whose `COMMIT` was lost, if its ID is doubtful, and the rows stay locked.

The client takes an ID, reads through a function that could write, and pays. Its connection then goes silent.
Expected: `aborted`, and a retry that gets through. With `control` there is no such read.
On the row store, a second `BEGIN` makes the ID doubtful.

More cases: rowstore
"""

import sys
import time

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, verdict, wait

PAY = "UPDATE account SET balance = balance - 30 WHERE id = 1"
SCREENS = "BEGIN IF n > 999 THEN INSERT suspect VALUES (); END IF; RETURN 1; END"
ENGINE = "rowstore" if "rowstore" in sys.argv else "mariadb"

cluster = Cluster().create("--lease", "3s", engine=ENGINE, members=1)
cluster.sql(*ACCOUNTS.split("; "))
silent = cluster.connect()
if ENGINE == "rowstore":
    [(txn,)] = must(silent, *["BEGIN"] * (not CONTROL), "SELECT synod_txn_id()")
else:
    cluster.sql("CREATE TABLE suspect (id SERIAL PRIMARY KEY)", f"CREATE FUNCTION screens(n INT) RETURNS INT {SCREENS}")
    [(txn,)] = must(silent, "SELECT synod_txn_id()")
    must(silent, "SELECT 1" if CONTROL else "SELECT screens(30)")
must(silent, "BEGIN", PAY)
began = time.monotonic()
is_settled = wait(lambda: cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0] != "pending", 15)
took = time.monotonic() - began
retry = cluster.script("SET innodb_lock_wait_timeout = 3", PAY)[-1]
said = "settled" if is_settled else "still pending"
verdict(not is_settled or failed(retry), f"the ID is {said} after {took:.0f} s, and a retry gets {retry or 'OK'}")
