"""MySQL Connector/Python refuses `start_transaction()` once the session has asked for the ID of its next transaction.

Autocommit is off by default in that driver. The ID's answer shows an open transaction, and the driver then raises "Transaction
already in progress". Needs the package mysql-connector-python. It is played on request.
Expected: the payment commits under the ID. With `control` it begins before it asks.

More cases: rowstore
"""

import importlib.util
import sys

from lib import ACCOUNTS, CONTROL, Cluster, need, verdict

need(importlib.util.find_spec("mysql"), "install mysql-connector-python")
connector = importlib.import_module("mysql.connector")

cluster = Cluster().create("--lease", "3s", engine="rowstore" if "rowstore" in sys.argv else "mariadb", members=1)
cluster.sql(ACCOUNTS)
login = {"user": "u", "password": "p", "database": "d", "collation": "utf8mb4_general_ci", "ssl_disabled": True}
session = connector.connect(host="127.0.0.1", port=cluster.port, use_pure=True, **login)
cursor = session.cursor()
if CONTROL:
    session.start_transaction()
cursor.execute("SELECT synod_txn_id()")
[(txn,)] = cursor.fetchall()
try:
    if not CONTROL:
        session.start_transaction()
except connector.ProgrammingError as error:
    verdict(True, f"start_transaction() has raised: {error}")
cursor.execute("UPDATE account SET balance = 70 WHERE id = 1")
session.commit()
[(status,)] = cluster.sql(f"SELECT synod_txn_status('{txn}')")
verdict(status != "committed", f"the payment reads {status}")
