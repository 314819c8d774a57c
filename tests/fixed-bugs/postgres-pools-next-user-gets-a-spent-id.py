"""On PostgreSQL, a declined payment leaves its ID on the connection, and plain payments then get no definite outcome.
A payment with autocommit on matches no row. Its connection goes back to a pool, which sends no ROLLBACK since no transaction is open.

The next user sends `BEGIN; UPDATE ...; SELECT synod_txn_id()` and then `COMMIT`.
Expected: an ID of its own, which reads `committed`. Happens: it is given the declined payment's ID, which reads `unclear`.

In the control the pool sends ROLLBACK.
"""

from lib import CONTROL, verdict
from pgcommits import one, start, status_of

cluster = start()
cluster.sql("CREATE TABLE account AS SELECT 100 balance")
session = cluster.connect()
first = one(session, "SELECT synod_txn_id()")
session.execute("UPDATE account SET balance = balance - 500 WHERE balance >= 500")
if CONTROL:
    session.execute("ROLLBACK")
answer = session.execute("BEGIN; UPDATE account SET balance = balance - 10; SELECT synod_txn_id()")
answer.nextset(), answer.nextset()
[second] = answer.fetchone()
session.execute("COMMIT")
said = status_of(cluster, second)
verdict(said != "committed", f"the declined payment has the ID {first}; the next has {second}, which reads {said}")
