"""On MariaDB with autocommit off, a committed payment reads `aborted` after two more kinds of step that write nothing.

One is a procedure that reads in a transaction of its own, and then a `BEGIN`. The other is a `SET autocommit = 1` that ends a `BEGIN`.
Expected: any other answer. With `control` the procedure is not called, and the second has no `BEGIN`.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, verdict

READ = "SELECT balance INTO @n FROM account WHERE id = 1"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS, f"CREATE PROCEDURE checks() BEGIN START TRANSACTION; {READ}; COMMIT; END")
statuses = []
for steps in (["CALL checks()", "BEGIN"], ["BEGIN", READ, "SET autocommit = 1"]):
    with cluster.connect() as session:
        [(txn,)] = must(session, "SET autocommit = 0", "SELECT synod_txn_id()")
        must(session, *steps[CONTROL:], "UPDATE account SET balance = balance - 30 WHERE id = 1", "COMMIT")
    statuses.append(cluster.sql(f"SELECT synod_txn_status('{txn}')")[0][0])
verdict("aborted" in statuses, f"the two payments read {statuses}")
