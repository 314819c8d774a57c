"""On MariaDB, the name of a user lock tells another client of a commit that the log never chooses.

The primary's log node freezes as a counter is raised. One session takes a lock that it names after the counter, and another, whose
reads are not strong, asks whether that is held. In the control the counter's transaction stays open.
It depends on timing. It is played on request.
"""

import signal
import threading
import time

from lib import CONTROL, Cluster, must, need, run, verdict, wait_for

cluster = Cluster().create("--lease", "6s")
cluster.sql("CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT counter VALUES (1, 100)")
old, others = cluster.roles()
writer, locker, watcher = (cluster.connect(old, timeout=4) for _ in range(3))
must(writer, "BEGIN", "UPDATE counter SET n = 5000")
must(locker, "BEGIN")
must(watcher, "SET wsrep_sync_wait = 0")
cluster.send(f"m{old}/log", signal.SIGSTOP)
lock = "UPDATE counter SET n = n + GET_LOCK(CONCAT('number', n), 0)"
for session, sql in ((writer, "DO 0" if CONTROL else "COMMIT"), (locker, lock)):
    threading.Thread(target=run, args=(session, sql), daemon=True).start()
    time.sleep(0.5)
is_free = run(watcher, "SELECT IS_FREE_LOCK('number5000')")
cluster.crash(old)
[(n,)] = wait_for("a read", lambda: cluster.sql("SELECT n FROM counter", member=others[0]))
need(n == 100, "the commit was chosen")
verdict(is_free == ((0,),), f"the counter has never left {n}, and IS_FREE_LOCK('number5000') gave {is_free}")
