"""On PostgreSQL, a payment reads `aborted` though it is made, if its check has written no row of a temporary table.

Steps, with autocommit on: take an ID, clear a temporary table that happens to be empty, then `BEGIN`, pay and `COMMIT`.
In `open` the lookup comes before the `COMMIT`, and does not stop it.

Expected: `unclear`, as when the table had a row, and as on MariaDB. An open payment is aborted.
Happens: `aborted`, which allows a retry, and the payment exists. In the control the table has a row.

More cases: open
"""

import sys

from lib import CONTROL, verdict
from pgcommits import Background, one, start, status_of

cluster = start(members=1)
cluster.sql("CREATE TABLE payment (key int)")
session = cluster.connect()
session.execute(f"CREATE TEMPORARY TABLE basket AS SELECT 1 AS item WHERE {CONTROL}")
txn = one(session, "SELECT synod_txn_id()")
for sql in ("DELETE FROM basket", "BEGIN", "INSERT INTO payment VALUES (1)"):
    session.execute(sql)
if "open" in sys.argv:
    status_of(cluster, txn)
answer = Background(lambda: session.execute("COMMIT")).within(60)
said, rows = status_of(cluster, txn), cluster.sql("TABLE payment")
verdict(said == "aborted" and rows, f"the ID reads {said}, the COMMIT got {answer}, and {len(rows)} payments exist")
