"""On MariaDB, the rest of a payment that a schema change has aborted still commits, if it is sent in certain ways.

The client debits, writes a note whose failure it does not mind, credits and commits. A column is added after the debit. The cases:

    (none)   `BEGIN`, the debit and the note are one request, which the change meets as the note waits for a lock
    block    the note is a `BEGIN NOT ATOMIC` with an inner `BEGIN ... END`, which is taken for a new transaction
    setting  after the note the client only reads `@@autocommit`, in a `SET`

Expected: "every commit gets 1213 until you send `ROLLBACK`, `BEGIN` or `COMMIT`, which fails too" (using/mariadb.md).
Seen: the credit commits alone, and `COMMIT` says OK. The control has no schema change.

More cases: block, setting
"""

import sys
import threading

from lib import ACCOUNTS, CONTROL, Cluster, must, run, verdict, wait_for

OPENING = "BEGIN; UPDATE account SET balance = balance - 30 WHERE id = 1"
NOTE = "UPDATE note SET seen = seen + 1"
CHANGE = "DO 0" if CONTROL else "ALTER TABLE account ADD remark TEXT"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(ACCOUNTS, "CREATE TABLE note (id INT PRIMARY KEY, seen INT); INSERT note VALUES (1, 0)")
session, answers = cluster.connect(), []
send = lambda *requests: answers.extend(run(session, it) or "OK" for it in requests)
if "block" in sys.argv:
    send(OPENING)
    cluster.sql(CHANGE)
    send(f"BEGIN NOT ATOMIC DECLARE n INT; BEGIN {NOTE}; END; END")
elif "setting" in sys.argv:
    send(OPENING)
    cluster.sql(CHANGE)
    send(NOTE, "SET @was = @@autocommit")
else:
    with cluster.connect() as holder:
        must(holder, "BEGIN", NOTE)
        client = threading.Thread(target=send, args=[f"{OPENING}; {NOTE}"])
        client.start()
        waiting = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'UPDATE note%'"
        wait_for("the note", lambda: cluster.sql(waiting))
        cluster.sql(CHANGE)
    client.join()
send("UPDATE account SET balance = balance + 30 WHERE id = 2", "COMMIT")
[(total,)] = cluster.sql("SELECT SUM(balance) FROM account")
verdict(total != 300, f"the answers were {answers}, and 300 has become {total}")
