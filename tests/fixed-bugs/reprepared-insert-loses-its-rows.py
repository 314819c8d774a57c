"""On MariaDB, a prepared batch of inserts under `LOCK TABLES` gets OK, and its rows are absent.

A migration has renamed the table, and left a view under the old name, since the statement was prepared.
Expected: an error, or every row. Seen: OK, and no row. With `control` it is prepared after the migration.
In the case `manual` autocommit is off, and only the first row was lost.

More cases: manual
"""

import sys

from lib import ACCOUNTS, CONTROL, Cluster, need, verdict
from wire import Wire, error_of

INSERT = "INSERT account (balance, id) VALUES (?, ? + 3)"
EXPECTED = [100] * 3 + [30] * 3

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS)
client = Wire(cluster.port)
statement = client.prepare(INSERT)
cluster.sql("RENAME TABLE account TO wallet", "CREATE VIEW account AS SELECT * FROM wallet")
client.query(f"SET autocommit = {int('manual' not in sys.argv)}")
need(not error_of(client.query("LOCK TABLES account WRITE")), "the table cannot be locked")
answer = client.batch(INSERT if CONTROL else statement, [(30, 1), (30, 2), (30, 3)])
error = error_of(client.query("UNLOCK TABLES")) or error_of(answer)
balances = [it for (it,) in cluster.sql("SELECT balance FROM wallet ORDER BY id")]
verdict(not error and balances != EXPECTED, f"the batch got {answer}, and the balances are {balances}")
