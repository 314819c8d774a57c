"""On MariaDB, the name of a user lock tells another session of a commit that the log never chooses.

The primary's log node freezes while one client raises a counter. A second takes a lock that is named after the counter.

Expected: a third sees no lock of that name. The control raises nothing. It depends on timing.
"""

import threading

from lib import *

cluster = Cluster().create("--lease", "6s")
cluster.sql("CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT counter VALUES (1, 100)")
old, others = cluster.roles()
first, second, third = [cluster.connect(old) for _ in range(3)]
must(first, "BEGIN", f"UPDATE counter SET n = {100 if CONTROL else 5000}")
must(second, "BEGIN")
must(third, "SET wsrep_sync_wait = 0")
cluster.send(f"m{old}/log", signal.SIGSTOP)
threading.Thread(target=run, args=(first, "COMMIT"), daemon=True).start()
run(second, "UPDATE counter SET n = n + GET_LOCK(n, 0)")
holder = run(third, "SELECT IS_USED_LOCK('5000')")
cluster.crash(old)
[(n,)] = wait_for("a read", lambda: cluster.sql("SELECT n FROM counter", member=others[0]))
need(n == 100, "the commit was chosen")
verdict(not failed(holder) and holder[0][0], f"the counter has never left {n}, and the lock 5000 was held by {holder}")
