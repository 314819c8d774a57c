"""On MariaDB, half a payment commits without any error, if a schema change aborts it inside a procedure that has a handler.

The client debits, calls a procedure that writes a note and does not mind if that fails, credits and commits. A column is added
while the note waits for a row that another session has locked.

Expected: the payment is whole or absent. A stock server makes the `ALTER TABLE` wait, as the case `stock` shows.
Seen: every statement says OK, and only the credit is there. The control has no schema change.
In the case `manual` autocommit is off, and in `inside` the whole payment is one procedure's.

More cases: manual, inside
"""

import sys
import threading

from lib import ACCOUNTS, CONTROL, Cluster, Stock, must, run, verdict, wait_for

if "stock" in sys.argv:
    server = Stock("stock")
    server.sql("CREATE DATABASE d")
else:
    server = Cluster().create("--lease", "3s")
session, holder, changer, watcher = (server.connect(database="d") for _ in range(4))
payment = [
    "SET autocommit = 0" if "manual" in sys.argv else "START TRANSACTION",
    "UPDATE account SET balance = balance - 30 WHERE id = 1",
    "CALL take_note()",
    "UPDATE account SET balance = balance + 30 WHERE id = 2",
    "COMMIT",
]
must(
    holder,
    ACCOUNTS,
    "CREATE TABLE note (id INT PRIMARY KEY, seen INT); INSERT note VALUES (1, 0)",
    """CREATE PROCEDURE take_note() BEGIN
        DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
        UPDATE note SET seen = seen + 1 WHERE id = 1;
    END""",
    f"CREATE PROCEDURE pay() BEGIN {'; '.join(payment)}; END",
    "BEGIN",
    "SELECT * FROM note FOR UPDATE",
)
answers = []
requests = ["CALL pay()"] if "inside" in sys.argv else payment
client = threading.Thread(target=lambda: answers.extend(run(session, it) or "OK" for it in requests))
client.start()
waiting = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'UPDATE note%'"
wait_for("the note", lambda: must(watcher, waiting))
change = threading.Thread(target=run, args=[changer, "DO 0" if CONTROL else "ALTER TABLE account ADD remark TEXT"])
change.start()
change.join(3)
must(holder, "ROLLBACK")
client.join()
change.join()
[(total,)] = must(watcher, "SELECT SUM(balance) FROM account")
verdict(total != 300, f"the answers were {answers}, and 300 has become {total}")
