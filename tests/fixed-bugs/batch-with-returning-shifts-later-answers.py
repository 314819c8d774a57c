"""On MariaDB, a prepared batch of `DELETE ... RETURNING` answers without its columns once its table has changed.

A binary row begins like an OK. So the client takes the first row for the batch's OK, and each further row for the OK of a later
request, whatever becomes of that. Here the later request is a payment that a `CHECK` refuses.

Expected: a whole result or an error, and 4025 for the payment. Seen: OK for the payment, which is absent.
With `control` the table does not change. The other cases have another kind of statement.

More cases: insert, replace
"""

import sys

from lib import CONTROL, Cluster, need, verdict
from wire import Wire, error_of

STATEMENT = "DELETE FROM job WHERE id = ? RETURNING id"
for verb in {"insert", "replace"} & set(sys.argv):
    STATEMENT = f"{verb} INTO job VALUES (? + 10) RETURNING id"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    "CREATE TABLE job (id INT PRIMARY KEY); INSERT job VALUES (1), (2), (3)",
    "CREATE TABLE account (id INT PRIMARY KEY, balance INT CHECK (balance >= 0)); INSERT account VALUES (1, 100)",
)
client = Wire(cluster.port, timeout=10)
statement = client.prepare(STATEMENT)
need(isinstance(statement, int), statement)
cluster.sql("DO 0" if CONTROL else "ALTER TABLE job COMMENT 'changed'")
batch = client.batch(statement, [(1,), (2,), (3,)])
payment = client.query("UPDATE account SET balance = balance - 500 WHERE id = 1")
[(balance,)] = cluster.sql("SELECT balance FROM account")
verdict(error_of(payment) != 4025, f"the batch got {batch}, and a debit of 500 got {payment}; the balance is {balance}")
