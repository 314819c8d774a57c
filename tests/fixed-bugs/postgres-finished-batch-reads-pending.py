"""On PostgreSQL, the ID of a batch that has committed whole reads `pending` for as long as its connection idles.

Steps, with autocommit on: take an ID, and pay 20 times by psycopg's `executemany`. The connection goes back to its pool.
Another role looks the ID up. In `pool` the same role does, while the connection's next user has a payment open.

Expected: an outcome, and the next user's payment commits. Happens: `pending`, or that payment is aborted.
The control pays 10 times.

More cases: pool
"""

import sys

from lib import CONTROL, verdict, wait
from pgcommits import Background, one, start

cluster = start(members=1)
cluster.sql("CREATE TABLE payment (key int)")
cluster.sql("CREATE ROLE clerk LOGIN PASSWORD 'p'", **cluster.superuser())
session = cluster.connect()
txn = one(session, "SELECT synod_txn_id()")
session.cursor().executemany("INSERT INTO payment VALUES (%s)", [(key,) for key in range(10 if CONTROL else 20)])
if "pool" in sys.argv:
    session.execute("BEGIN; INSERT INTO payment VALUES (-1)")
asker = cluster.connect(user="u" if "pool" in sys.argv else "clerk")
said = wait(lambda: (it := one(asker, f"SELECT synod_txn_status('{txn}')")) != "pending" and it, 20)
answer = Background(lambda: session.execute("COMMIT")).within(60)
verdict(not said or answer != "ok", f"the ID reads {said or 'pending for 20 s'}, and the next COMMIT got {answer}")
