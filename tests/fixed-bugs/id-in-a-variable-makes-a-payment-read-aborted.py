"""On MariaDB, a payment that only stores its ID, by way of a variable, commits and reads `aborted`.

The client takes an ID, calls a procedure that only checks, sends `SET @id = synod_txn_id()`, and inserts its payment with
that variable. It never sees another ID. Expected: not `aborted`, which makes it pay twice.
In the control the INSERT calls the function itself.
"""

from lib import CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql("CREATE TABLE payment (id INT PRIMARY KEY, txn TEXT)", "CREATE PROCEDURE look() SELECT * FROM payment")
with cluster.connect() as session:
    [(txn,)] = must(session, "SELECT synod_txn_id()")
    must(session, "CALL look()")
    if CONTROL:
        must(session, "INSERT payment VALUES (1, synod_txn_id())")
    else:
        must(session, "SET @id = synod_txn_id()", "INSERT payment VALUES (1, @id)")
[(status, stored)] = cluster.sql(f"SELECT synod_txn_status('{txn}'), txn FROM payment")
verdict(status == "aborted", f"the payment has committed and stored {stored}, and its client's {txn} reads {status}")
