"""On PostgreSQL, a payment that a function has declined reads `committed` once its connection commits anything else.
A client takes an ID and sends `SELECT pay(500)`. The function reads the balance, and returns `declined` before its first write.
The connection's next user follows the manual too: it asks for an ID, and pays 10.

Expected: two IDs, of which the first reads `aborted` or `unclear`, as on MariaDB after a function that could have written.
Happens: both get the same ID, and so the declined payment reads `committed`.
In the control the function declines by an `UPDATE` that matches no row.
"""

from lib import CONTROL, need, verdict
from pgcommits import one, start, status_of

CHECK = "IF (SELECT balance FROM account) < amount THEN RETURN 'declined'; END IF;"
cluster = start()
cluster.sql(
    "CREATE TABLE account AS SELECT 100 balance",
    f"""CREATE FUNCTION pay(amount int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN {"" if CONTROL else CHECK}
    UPDATE account SET balance = balance - amount WHERE balance >= amount;
    RETURN CASE WHEN FOUND THEN 'paid' ELSE 'declined' END; END $$""",
)
session = cluster.connect()
first = one(session, "SELECT synod_txn_id()")
need(one(session, "SELECT pay(500)") == "declined", "the first payment was made")
second = one(session, "SELECT synod_txn_id()")
need(one(session, "SELECT pay(10)") == "paid", "the second payment was declined")
said = status_of(cluster, first)
verdict(said == "committed", f"the declined payment has the ID {first}, which reads {said}; the next one has {second}")
