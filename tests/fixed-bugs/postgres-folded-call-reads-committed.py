"""On PostgreSQL, a declined payment reads `committed` if the planner has folded the call of its function away.

Steps, with autocommit on: take an ID, and call an SQL function that checks a limit before it calls the one that pays. It declines.
The connection's next user pays without an ID. A `STRICT` function that is given `NULL` does the same.
Expected: `aborted` or `unclear`, since "a volatile function that is not built in counts as a write" (using/postgres.md).
Happens: the server tells of no call, so the ID goes to the next payment. With `control` the check is in PL/pgSQL, and nothing is strict.
"""

from lib import CONTROL, need, verdict
from postgres import Postgres

CHECK = "CASE WHEN n <= 100 THEN pay(n) ELSE false END"
cluster = Postgres().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE payment (amount int)",
    f"""CREATE FUNCTION pay(n int) RETURNS bool {"" if CONTROL else "STRICT"} LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO payment SELECT n WHERE n > 0; RETURN found; END'""",
    "CREATE FUNCTION try_to_pay(n int) RETURNS bool LANGUAGE "
    + (f"plpgsql AS 'BEGIN RETURN {CHECK}; END'" if CONTROL else f"sql AS 'SELECT {CHECK}'"),
)
statuses = []
for call in ("try_to_pay(999)", "pay(NULL)"):
    with cluster.connect() as session:
        (txn,) = session.execute("SELECT synod_txn_id()").fetchone()
        need(not session.execute(f"SELECT {call}").fetchone()[0], "it has paid")
        session.execute("INSERT INTO payment VALUES (1)")
    statuses += cluster.sql(f"SELECT synod_txn_status('{txn}')")[0]
verdict("committed" in statuses, f"two declined payments read {statuses}")
