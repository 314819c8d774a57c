"""On MariaDB the ID of a committed payment reads `aborted`, if a check comes between, and the payment then reads the ID again.

The check makes the ID doubtful, and the second question gets a new one, though it only wanted the first for the payment's row.
Expected: any other answer. With `control` there is no check.
"""

from lib import CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, txn TEXT)", "CREATE PROCEDURE tariff() SET @cents = 3")
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    [(again,)] = must(session, *["CALL tariff()"] * (not CONTROL), "SELECT synod_txn_id()")
    must(session, f"INSERT payment VALUES (1, '{again}')")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status == "aborted", f"the payment has stored {again}, and {txn} reads {status}")
