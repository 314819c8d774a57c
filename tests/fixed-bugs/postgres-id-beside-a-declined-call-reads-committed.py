"""On PostgreSQL, a declined payment reads `committed` if its ID was drawn by the query that calls its function, or by that function.

Steps, with autocommit on: `SELECT synod_txn_id(), pay(999)` declines before any write. The connection's next user pays in the same way.
Expected: `aborted` or `unclear`. Happens: the call is noted before an ID is held, so both payments get one ID.
With `control` the ID is asked for in a query of its own.
"""

from lib import CONTROL, need, verdict
from postgres import Postgres

cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE payment (amount int)",
    """CREATE FUNCTION pay(n int) RETURNS text LANGUAGE plpgsql
    AS 'BEGIN IF n <= 100 THEN INSERT INTO payment VALUES (n); END IF; RETURN synod_txn_id(); END'""",
)
statuses = []
for query in ("SELECT synod_txn_id(), pay({})", "SELECT pay({})"):
    with cluster.connect() as session:
        if CONTROL:
            session.execute("SELECT synod_txn_id()")
        txn = session.execute(query.format(999)).fetchone()[0]
        session.execute(query.format(1))
    statuses += cluster.sql(f"SELECT synod_txn_status('{txn}')")[0]
need(cluster.sql("TABLE payment") == [(1,), (1,)], "the wrong payments were made")
verdict("committed" in statuses, f"two declined payments read {statuses}")
