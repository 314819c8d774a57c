"""On MariaDB, half a payment commits if a schema change meets it and its client ignores one statement's error.

The client debits, writes a note whose failure it does not mind, credits and commits. An index is added after the debit.

Expected: the payment is whole or absent. A stock server makes the `ALTER TABLE` wait, and the row store fails the rest.
Seen: the note gets 1213, the credit commits alone, and `COMMIT` says OK. The control has no schema change.
"""

import threading

from lib import ACCOUNTS, CONTROL, Cluster, must, run, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS, "CREATE TABLE note (id INT PRIMARY KEY)")
session = cluster.connect()
must(session, "BEGIN", "UPDATE account SET balance = balance - 30 WHERE id = 1")
change = threading.Thread(target=cluster.ask, args=["DO 0" if CONTROL else "ALTER TABLE account ADD INDEX (balance)"])
change.start()
change.join(10)
rest = ("INSERT note VALUES (1)", "UPDATE account SET balance = balance + 30 WHERE id = 2", "COMMIT")
answers = [run(session, it) for it in rest]
change.join()
[(total,)] = cluster.sql("SELECT SUM(balance) FROM account")
verdict(total != 300, f"the answers were {answers}, and 300 has become {total}")
