"""On PostgreSQL, a single psycopg payment reads `unclear` if the last line of its text is `RETURNING *`.

Autocommit is on. The driver prepares the statement from its sixth run on, and it is then taken for a row of a pgJDBC batch.
The lookup also closes the idle connection.

Expected: `committed`, and the connection stays. In the control the text has one line.
"""

from lib import CONTROL, verdict
from pgcommits import Background, one, start, status_of

cluster = start(members=1)
cluster.sql("CREATE TABLE payment (key int)")
session, ids = cluster.connect(), []
for key in range(10):
    ids.append(one(session, "SELECT synod_txn_id()"))
    session.execute("INSERT INTO payment VALUES (%s)" + (" " if CONTROL else "\n") + "RETURNING *", (key,))
said = [status_of(cluster, txn) for txn in ids]
answer = Background(lambda: session.execute("SELECT 1")).within(60)
verdict((set(said), answer) != ({"committed"}, "ok"), f"ten payments read {said}, and the next request got {answer}")
