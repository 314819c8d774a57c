"""On PostgreSQL, `backup create` does not succeed while a prepared transaction holds an exclusive lock on a table.

The control prepares an `INSERT` in place of an `ALTER TABLE`. It is played on request.
"""

from lib import CONTROL, verdict
from pgcommits import start

cluster = start("max_prepared_transactions = 10")
cluster.sql("CREATE TABLE payment AS SELECT 1 id")
work = "INSERT INTO payment VALUES (2)" if CONTROL else "ALTER TABLE payment ADD fee INT"
cluster.sql("BEGIN", work, "PREPARE TRANSACTION 'migration'")
status, said = cluster.command("backup", "create", "--to", "place", timeout=150)
verdict(status, f"the command has ended with {status}: {said.splitlines()[-1]}")
