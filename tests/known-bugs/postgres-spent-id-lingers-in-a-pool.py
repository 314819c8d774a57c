"""On PostgreSQL, a declined payment leaves its ID on the connection, and another role gets no definite outcome.

A payment with autocommit on matches no row. Its connection goes back to a pool, which sends no ROLLBACK since no transaction is open.

The connection stays idle, and a role that settles payments looks the ID up.
Expected: `aborted`. Happens: `pending`, for as long as the connection is idle.

In the control the pool sends ROLLBACK.
"""

from lib import CONTROL, verdict, wait
from pgcommits import one, start

cluster = start()
cluster.sql("CREATE TABLE account AS SELECT 100 balance")
session = cluster.connect()
first = one(session, "SELECT synod_txn_id()")
session.execute("UPDATE account SET balance = balance - 500 WHERE balance >= 500")
if CONTROL:
    session.execute("ROLLBACK")
cluster.sql("CREATE ROLE settler LOGIN PASSWORD 's'", **cluster.superuser())
look = lambda: cluster.sql(f"SELECT synod_txn_status('{first}')", user="settler", password="s")[0][0]
wait(lambda: look() != "pending", 20)
verdict((said := look()) != "aborted", f"another role reads {said}")
