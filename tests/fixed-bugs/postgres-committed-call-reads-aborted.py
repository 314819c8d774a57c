"""A `CALL` commits a payment, and the ID that the client took for it reads `aborted`.

The table records each payment's ID, with `DEFAULT synod_txn_id()`. The procedure begins with `COMMIT` and
`SET TRANSACTION ISOLATION LEVEL`, which is how a procedure chooses its level. With the case `retry` it rolls a first try
back instead.

Expected: `unclear` or `committed`. "`aborted` means that the call committed nothing", and allows a retry.
Happens: `aborted` on every member. The control's table has no such default.

More cases: retry
"""

import contextlib
import sys

import psycopg
from lib import CONTROL, verdict
from pgcommits import one, start, status_of

FIRST = "INSERT INTO payment VALUES (amount); ROLLBACK" if "retry" in sys.argv else "COMMIT"
cluster = start()
cluster.sql(
    f"CREATE TABLE payment (amount int, txn text {'' if CONTROL else 'DEFAULT synod_txn_id()'})",
    f"""CREATE PROCEDURE pay(amount int) LANGUAGE plpgsql AS $$ BEGIN
        {FIRST};
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
        INSERT INTO payment VALUES (amount);
    END $$""",
)
with cluster.connect() as session:
    txn = one(session, "SELECT synod_txn_id()")
    with contextlib.suppress(psycopg.Error):
        session.execute("CALL pay(80)")
said = [status_of(cluster, txn, member) for member in cluster.members]
rows = cluster.sql("TABLE payment")
verdict(rows and "aborted" in said, f"the call left the rows {rows}, and its ID {txn} reads {said}")
