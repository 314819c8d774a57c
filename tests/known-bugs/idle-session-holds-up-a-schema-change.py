"""An idle session with autocommit off holds up a schema change, and so all writes, until idle_transaction_timeout.

It has only called a procedure that tests `IF EXISTS (SELECT ...)`. `SET @v = (SELECT ...)` does the same. The server
cannot abort it, and the rule that closes all sessions after five seconds does not fire.
"""

import threading
import time

from lib import CONTROL, attack, must, run


def check(cluster):
    migrator, idler = cluster.connect(), cluster.connect(autocommit=CONTROL)
    must(
        migrator,
        "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)",
        "INSERT accounts VALUES (1, 0)",
        "CREATE PROCEDURE audit() IF EXISTS (SELECT 1 FROM accounts WHERE balance < 0) THEN SIGNAL SQLSTATE '45000'; END IF",
    )
    must(idler, "CALL audit()")
    threading.Thread(target=run, args=(migrator, "ALTER TABLE accounts ADD memo TEXT"), daemon=True).start()
    time.sleep(10)
    answer = run(cluster.connect(timeout=10), "INSERT probe VALUES ()")
    return answer != () and f"no write for 20 s, behind an instant ALTER TABLE; the last got {answer}"


attack(check)
