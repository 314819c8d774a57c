"""On the row store the lookup of a declined payment closes its connection, which is back in a pool.

The payment was declined by a read, and the pool has ended it by `SET autocommit = 1`. The next user's first statement fails.
With `control` a `COMMIT` comes before that.
It is played on request.
"""

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1)
cluster.sql(*ACCOUNTS.split("; "))
pooled = cluster.connect()
[(txn,)] = must(pooled, "SET autocommit = 0", "SELECT synod_txn_id()")
must(pooled, "SELECT balance FROM account WHERE id = 1", *["COMMIT"] * CONTROL, "SET autocommit = 1")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
answer = run(pooled, "INSERT INTO account VALUES (4, 0)")
verdict(failed(answer), f"the payment reads {status}, and the next user's write gets {answer or 'OK'}")
