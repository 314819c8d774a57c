"""On PostgreSQL, a declined payment reads `committed` if it has used a temporary table that its commit drops.

A function gathers the accounts that can pay in a table `ON COMMIT DROP`, finds none, and pays nothing.

Expected: `aborted`, as the manual says of discarded temporary tables, or `unclear`.
Happens: `committed`, so a client that has lost the answer takes the payment for made.
The control uses no temporary table.
"""

from lib import *
from pgcommits import one, start, status_of

cluster = start()
able = "SELECT id FROM account WHERE balance >= amount"
gather = f"WITH able AS ({able})" if CONTROL else f"CREATE TEMPORARY TABLE able ON COMMIT DROP AS {able};"
cluster.sql(
    ACCOUNTS,
    f"""CREATE FUNCTION pay(amount int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN
        {gather} UPDATE account SET balance = balance - amount WHERE id = (SELECT min(id) FROM able);
        RETURN FOUND; END'""",
)
with cluster.connect() as session:
    txn = one(session, "SELECT synod_txn_id()")
    need(not one(session, "SELECT pay(500)"), "the payment was made")
status = status_of(cluster, txn)
verdict(status == "committed", f"the declined payment reads {status}")
