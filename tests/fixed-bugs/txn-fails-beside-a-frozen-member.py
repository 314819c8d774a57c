"""On MariaDB `synod txn` cannot look up the newest payment while one member of three is frozen, if the log holds under 10,000 records.

It asks for trimmed records, and the log node waits for the frozen member before it says that they are gone.
Expected: `committed`. With `control` nobody is frozen.
"""

import signal

from lib import ACCOUNTS, CONTROL, SHORT_LOG, Cluster, must, verdict, wait_for

cluster = Cluster().create(**SHORT_LOG)
cluster.sql(ACCOUNTS)
cluster.trim()
frozen = cluster.replicas()[0]
for part in () if CONTROL else ("log", "store"):
    cluster.send(f"m{frozen}/{part}", signal.SIGSTOP)


def pay():
    with cluster.connect() as session:
        [(txn,)] = must(session, "SELECT synod_txn_id()")
        must(session, "UPDATE account SET balance = balance - 1 WHERE id = 1")
    return txn


said = cluster.synod("txn", wait_for("a payment", pay), "--wait", "20s")
verdict(said != "committed", f"the command says: {said}")
