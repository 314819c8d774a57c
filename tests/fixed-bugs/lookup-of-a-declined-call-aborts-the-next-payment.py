"""On MariaDB the lookup of a `CALL` that has declined its payment closes the connection, and aborts the next user's transaction.

The call is over, and its connection is back in a pool. With `control` the payment is declined by an `UPDATE` of no row.
"""

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

DEBIT = "UPDATE account SET balance = balance - 500 WHERE id = 1"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS, f"CREATE PROCEDURE pay() IF (SELECT balance FROM account WHERE id = 1) >= 500 THEN {DEBIT}; END IF"
)
pooled = cluster.connect()
[(txn,)] = must(pooled, "SELECT synod_txn_id()")
must(pooled, f"{DEBIT} AND balance >= 500" if CONTROL else "CALL pay()")
must(pooled, "BEGIN", "INSERT account VALUES (4, 0)")
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
answer = run(pooled, "COMMIT")
verdict(failed(answer), f"the call reads {status}, and the next user's COMMIT gets {answer or 'OK'}")
