"""On MariaDB, a prepared batch under `LOCK TABLES` gets OK for all of its rows, and the first is absent.

A migration has renamed the table, and left a view under the old name, since the statement was prepared.
Expected: an error, or every debit. Seen: OK for three rows, and two debits. With `control` it is prepared after the migration.
"""

from lib import ACCOUNTS, CONTROL, Cluster, need, verdict
from wire import Wire, error_of

DEBIT = "UPDATE account SET balance = balance - ? WHERE id = ?"
EXPECTED = [70] * 3

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
client = Wire(cluster.port)
statement = client.prepare(DEBIT)
cluster.sql("RENAME TABLE account TO wallet", "CREATE VIEW account AS SELECT * FROM wallet")
need(not error_of(client.query("LOCK TABLES account WRITE")), "the table cannot be locked")
answer = client.batch(DEBIT if CONTROL else statement, [(30, 1), (30, 2), (30, 3)])
error = error_of(client.query("UNLOCK TABLES")) or error_of(answer)
balances = [it for (it,) in cluster.sql("SELECT balance FROM wallet ORDER BY id")]
verdict(not error and balances != EXPECTED, f"the batch got {answer}, and the balances are {balances}")
