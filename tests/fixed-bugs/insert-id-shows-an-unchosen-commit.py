"""A MariaDB client is told a value that rests on a commit which the log never chooses.

The primary's log node freezes while one client raises a counter. Another takes its next number in the usual way, by
`UPDATE ... SET n = LAST_INSERT_ID(n + 1)` in a transaction.

Expected: 101, or no answer. Seen: 5001, though the counter stays at 100. In the control the transaction reads the row.
"""

import signal
import threading
import time

from lib import CONTROL, Cluster, failed, must, need, run, verdict, wait_for

cluster = Cluster().create("--lease", "6s")
cluster.sql("CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT counter VALUES (1, 100)")
old, others = cluster.roles()
first, second = cluster.connect(old), cluster.connect(old)
must(first, "BEGIN", "UPDATE counter SET n = 5000")
must(second, "BEGIN")
time.sleep(0.5)
cluster.send(f"m{old}/log", signal.SIGSTOP)
threading.Thread(target=run, args=(first, "COMMIT"), daemon=True).start()
time.sleep(0.3)
answer = run(
    second, "SELECT n + 1 FROM counter FOR UPDATE" if CONTROL else "UPDATE counter SET n = LAST_INSERT_ID(n + 1)"
)
told = None if failed(answer) else answer[0][0] if CONTROL else second.insert_id()
cluster.crash(old)
[(n,)] = wait_for("a read", lambda: cluster.sql("SELECT n FROM counter", member=others[0]))
need(n == 100, "the commit was chosen")
verdict(told == 5001, f"the counter has never left {n}, and the client was told {told}")
