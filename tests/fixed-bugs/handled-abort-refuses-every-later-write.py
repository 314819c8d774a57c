"""On MariaDB, a connection with autocommit on gets 1213 for every write, once a procedure has handled a schema change's abort.

The procedure has a transaction of its own, and reports a deadlock as a result. The server has rolled back by then, so its handler
sends no `ROLLBACK`. The client has begun nothing, and so ends nothing.

Expected: its next writes commit, as after a real deadlock. Seen: each gets 1213, for as long as the connection lasts.
In the case `request` the payment is `SET autocommit = 0; ...; SET autocommit = 1`, and every retry of that gets 1213.
The control has no schema change.

In the case `key` the note is found by its key.

More cases: request, key
"""

import sys
import threading

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict, wait_for

DEBIT, NOTE = "UPDATE account SET balance = balance - 1 WHERE id = 1", "UPDATE note SET seen = seen + 1"
NOTE += " WHERE id = 1" * ("key" in sys.argv)
first, later = "CALL pay()", DEBIT
if "request" in sys.argv:
    first = later = f"SET autocommit = 0; {DEBIT}; {NOTE}; SET autocommit = 1"

cluster = Cluster().create("--lease", "3s", members=1)
cluster.sql(
    ACCOUNTS,
    "CREATE TABLE note (id INT PRIMARY KEY, seen INT); INSERT note VALUES (1, 0)",
    f"""CREATE PROCEDURE pay() BEGIN
        DECLARE EXIT HANDLER FOR 1213 SELECT 'busy';
        START TRANSACTION; {DEBIT}; {NOTE}; COMMIT;
    END""",
)
session = cluster.connect()
with cluster.connect() as holder:
    must(holder, "BEGIN", NOTE)
    client = threading.Thread(target=run, args=[session, first])
    client.start()
    waiting = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'UPDATE note%'"
    wait_for("the note", lambda: cluster.sql(waiting))
    cluster.sql("DO 0" if CONTROL else "ALTER TABLE account ADD remark TEXT")
client.join()
answers = [run(session, later) or "OK" for _ in range(5)]
verdict(any(map(failed, answers)), f"the next five writes got {answers}")
