"""On MariaDB, a query that no KILL ends has its replica restarted once the log needs its table, which ends all other sessions
there. In the control a KILL ends the query.
"""

import threading
import time

from lib import CONTROL, Cluster, failed, run, verdict, wait_for

DEAF = "LOCATE(CONCAT(REPEAT('a', 4000000 + id), 'b'), REPEAT('a', 16000000))"
cluster = Cluster().create()
cluster.sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1)")
_, (replica, _) = cluster.roles()
cluster.catch_up(replica)
bystander = cluster.connect(replica)
query = f"SELECT {'SLEEP(100)' if CONTROL else DEAF} FROM t"
threading.Thread(target=lambda: cluster.ask(query, replica), daemon=True).start()
running = "SELECT 1 FROM information_schema.PROCESSLIST WHERE INFO LIKE '% FROM t'"
wait_for("the query", lambda: run(bystander, running))
time.sleep(0.5)
cluster.sql("ALTER TABLE t ADD n INT")
wait_for("the replica to run the change", lambda: not failed(cluster.ask("SELECT n FROM t", replica)))
answer = run(bystander, "SELECT 1")
verdict(failed(answer), f"another session on that replica then got {answer}")
