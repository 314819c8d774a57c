"""On MariaDB, a query on `mysql.proc` that no KILL ends stalls its replica for as long as it runs, once the log has a change of a
routine. In the control a KILL ends the query.
"""

import threading
import time

from lib import CONTROL, Cluster, failed, run, verdict, wait_for

DEAF = "LOCATE(CONCAT(REPEAT('a', 4000000 + LENGTH(name)), 'b'), REPEAT('a', 16000000))"
cluster = Cluster().create()
cluster.sql("CREATE PROCEDURE o() DO 1", "CREATE PROCEDURE p() DO 1")
_, (replica, _) = cluster.roles()
cluster.catch_up(replica)
watcher = cluster.connect(replica)
query = f"SELECT {'SLEEP(100)' if CONTROL else DEAF} FROM mysql.proc"
threading.Thread(target=lambda: cluster.ask(query, replica), daemon=True).start()
running = "SELECT 1 FROM information_schema.PROCESSLIST WHERE INFO LIKE '% FROM mysql.proc'"
wait_for("the query", lambda: run(watcher, running))
time.sleep(0.5)
cluster.sql("DROP PROCEDURE p", "CREATE PROCEDURE q() DO 1")
deadline = time.monotonic() + 20
while failed(answer := cluster.ask("CALL q()", replica)) and time.monotonic() < deadline:
    time.sleep(0.5)
verdict(failed(answer), f"the replica's last answer within 20 s was {answer}")
