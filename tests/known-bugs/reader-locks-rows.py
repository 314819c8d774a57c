"""On MariaDB a read-only user locks every row, and keeps them beyond `idle_transaction_timeout`. The control is the row
store, which says 1142.
"""

from lib import ACCOUNTS, CONTROL, Cluster, must, run, user_entry, verdict

WAYS = [
    "SELECT * FROM account WHERE id = 1 FOR UPDATE",
    "SELECT * FROM account WHERE id = 1 LOCK IN SHARE MODE",
    "COMMIT; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN; SELECT * FROM account",
]
cluster = Cluster().create(
    engine="rowstore" if CONTROL else "mariadb", users=user_entry("reader", "p"), store__idle_transaction_timeout="2s"
)
cluster.sql(ACCOUNTS)
reader, writer, payments = cluster.connect(user="reader"), cluster.connect(timeout=10), []
run(reader, "SET idle_transaction_timeout = 0")
run(writer, "SET innodb_lock_wait_timeout = 5")
for way in WAYS:
    must(reader, "BEGIN")
    run(reader, way)
    payments.append(run(writer, "UPDATE account SET balance = balance + 1 WHERE id = 1"))
    run(reader, "ROLLBACK")
verdict(any(payments), f"errors of a payment beside each of the read-only user's three ways to lock: {payments}")
