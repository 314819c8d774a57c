"""With autocommit off on MariaDB, an ID reads `unclear` if its transaction's first request names a missing savepoint and goes on.

Expected: `committed`, since `ROLLBACK TO` ends no transaction, and the request has no write.
The control sends that statement alone.
"""

from lib import *

cluster = with_probe(members=1)
first = "ROLLBACK TO s" if CONTROL else "ROLLBACK TO s; SELECT 1"
answers = cluster.script("SET autocommit = 0", "SELECT synod_txn_id()", first, "INSERT probe VALUES ()", "COMMIT")
need(answers[2:] == [1305, (), ()], answers)
status = cluster.sql(f"SELECT synod_txn_status('{answers[1][0][0]}')")[0][0]
verdict(status != "committed", f"the payment's ID reads {status}")
