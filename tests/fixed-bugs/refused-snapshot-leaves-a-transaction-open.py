"""On MariaDB, a `START TRANSACTION WITH CONSISTENT SNAPSHOT` that gets 1205 still begins, so later writes get OK and are lost.

A schema change closes a session for its `LOCK TABLES`. Another of the same user, with autocommit, is then refused its snapshot.
Its client has no transaction to end, and goes on to a payment.

Expected: the payment commits, or gets an error. Seen: OK, and no payment. In the control nothing is locked.
"""

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
locker, session = cluster.connect(), cluster.connect()
must(locker, "DO 0" if CONTROL else "LOCK TABLES account READ")
cluster.sql("ALTER TABLE account ADD remark TEXT")
if not failed(begun := run(session, "START TRANSACTION WITH CONSISTENT SNAPSHOT")):
    must(session, "COMMIT")
paid = run(session, "UPDATE account SET balance = 70 WHERE id = 1")
[(balance,)] = cluster.sql("SELECT balance FROM account WHERE id = 1")
verdict(
    balance != 70 and not failed(paid),
    f"the snapshot got {begun or 'OK'} and the payment {paid or 'OK'}; the balance is {balance}, of 70",
)
