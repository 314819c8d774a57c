"""In a pool that keeps autocommit off, the ID of a payment that was given up before its first table goes to the next payment.

It is played on request.
Connector/J sends nothing for `rollback()` then, so these are all of its requests. With `control` the text `ROLLBACK` is sent.
"""

from lib import CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", engine="rowstore", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY)")
with cluster.connect(autocommit=False) as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    is_sent = CONTROL or session.server_status & 1
    must(session, *["ROLLBACK"] * is_sent, "SELECT synod_txn_id()", "INSERT INTO payment VALUES (2)", "COMMIT")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "committed", f"the payment that was given up reads {status}")
