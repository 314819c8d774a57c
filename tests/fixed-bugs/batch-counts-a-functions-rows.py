"""On MariaDB a prepared batch counts the rows that its stored function writes as its own, so a declined debit seems to be made.

Of two debits one lacks the funds, yet the OK counts two rows. Expected: the count of single executions.
With `control` the statement is executed once for each row.
"""

from lib import CONTROL, Cluster, need, verdict
from wire import Wire, error_of

DEBIT = "UPDATE account SET balance = balance - books(?) WHERE id = ? AND balance >= ?"
ROWS = [(30, 1, 30), (500, 2, 500)]

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT); INSERT account VALUES (1, 100), (2, 100)",
    "CREATE TABLE ledger (id SERIAL PRIMARY KEY, cents INT)",
    "CREATE FUNCTION books(n INT) RETURNS INT BEGIN INSERT ledger (cents) VALUES (n); RETURN n; END",
)
client = Wire(cluster.port)
client.query("BEGIN")
answers = [client.execute(DEBIT, *row) for row in ROWS] if CONTROL else [client.batch(DEBIT, ROWS)]
need(not any(map(error_of, [*answers, client.query("COMMIT")])), answers)
counted = sum(it[0][1] for it in answers)
[(debited,)] = cluster.sql("SELECT COUNT(*) FROM account WHERE balance < 100")
verdict(counted != debited, f"the client hears of {counted} changed rows, and {debited} of 2 accounts were debited")
