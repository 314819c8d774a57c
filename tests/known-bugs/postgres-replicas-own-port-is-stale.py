"""On PostgreSQL, a read at a replica's own port misses an acknowledged commit, unlike on the other engines.

Expected: it waits, or fails. The control turns `synod.strong_reads` on.
"""

import signal
import threading

from lib import CONTROL, verdict
from pgmember import Members

cluster = Members().create()
cluster.sql("CREATE TABLE account AS SELECT 100 balance")
primary, (replica, _) = cluster.roles()
cluster.catch_up(replica)
reader = cluster.connect(replica, options="-c synod.strong_reads=on" if CONTROL else "")
cluster.send(f"m{replica}/log", signal.SIGSTOP)
cluster.sql("UPDATE account SET balance = 70", member=primary)
threading.Timer(1, cluster.send, (f"m{replica}/log", signal.SIGCONT)).start()
[(balance,)] = reader.execute("SELECT balance FROM account")
verdict(balance != 70, f"70 was acknowledged, and the replica reads {balance}")
