"""On the row store, an implicit commit that fails drops its transaction with an ordinary error, and the rest commits alone.

A payment debits an account and writes to a table that is then dropped. Its client sends `CREATE TABLE IF NOT EXISTS`, gets
1146, which is said to undo only its statement, and goes on with the credit.

Expected: both halves, or neither.
Happens: only the credit.
The control drops nothing.
"""

from lib import *

cluster = Cluster().create("--lease", "3s", engine="rowstore")
create = "CREATE TABLE IF NOT EXISTS note (id INT PRIMARY KEY)"
cluster.sql(ACCOUNTS, create)
session = cluster.connect(autocommit=False)
must(session, "UPDATE account SET balance = balance - 40 WHERE id = 1", "INSERT INTO note VALUES (1)")
if not CONTROL:
    cluster.sql("DROP TABLE note")
answers = [run(session, it) for it in (create, "UPDATE account SET balance = balance + 40 WHERE id = 2", "COMMIT")]
[(total,)] = cluster.sql("SELECT SUM(balance) FROM account")
verdict(total != 300, f"the answers were {answers}, and the balances add up to {total} of 300")
