"""On MariaDB with autocommit, a payment reads `unclear` if its `CALL` has `NEXTVAL()` as an argument.

The procedure is a single insert, and the sequence gives its key.
Expected: `committed`, since "a sequence's step has an ID of its own". In the control the procedure's insert takes the value.
"""

from lib import CONTROL, Cluster, must, verdict

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE SEQUENCE number NOCACHE; CREATE TABLE payment (id INT PRIMARY KEY)",
    "CREATE PROCEDURE pay(id INT) INSERT payment VALUES (IFNULL(id, NEXTVAL(number)))",
)
session = cluster.connect()
[(given,)] = must(session, "SELECT synod_txn_id()")
must(session, f"CALL pay({'NULL' if CONTROL else 'NEXTVAL(number)'})")
[(status, payments)] = cluster.sql(f"SELECT synod_txn_status('{given}'), COUNT(*) FROM payment")
verdict((status, payments) != ("committed", 1), f"the ID reads {status}, and there is {payments} payment")
