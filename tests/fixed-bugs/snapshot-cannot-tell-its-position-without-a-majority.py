"""On a MariaDB replica that is behind, a transaction can read its snapshot, but `SELECT synod_snapshot()` gets 1205 after 5 s.

So do `synod_position()`, `synod_role()`, `NOW()` and `ROUND()`, which are all taken for stored routines.

Expected: the snapshot's position. The control freezes nothing.
"""

import signal

from lib import ACCOUNTS, CONTROL, Cluster, failed, must, run, verdict

cluster = Cluster().create("--lease", "3s")
cluster.sql(ACCOUNTS)
replica = cluster.roles()[1][0]
session = cluster.connect(replica)
must(session, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
cluster.send(f"m{replica}/log", signal.SIGCONT if CONTROL else signal.SIGSTOP)
must(session, "SELECT SUM(balance) FROM account")
answer = run(session, "SELECT synod_snapshot(), synod_position(), synod_role(), NOW(), ROUND(balance) FROM account")
verdict(failed(answer), f"the answer is {answer}")
