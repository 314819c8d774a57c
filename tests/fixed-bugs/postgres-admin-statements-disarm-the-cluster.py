"""Two ordinary statements of a PostgreSQL administrator take away the cluster's means to recover. No page warns of either.

`role` (the default): `ALTER ROLE synod_store NOLOGIN`, as after an audit that finds a superuser which the manual never names.
  Seen: status stays healthy, but a member that then loses its store is never rebuilt.
`pause`: `SELECT pg_wal_replay_pause()` on the replica of a cluster with two full members and a log-only one, as before a long
  report. Then the primary is lost. Seen: nobody takes over. A stock standby ends the pause when it is promoted.

Expected: the statement is refused, or the cluster recovers unaided. With `control` it is left out.

More cases: pause
"""

import shutil
import signal
import sys
import time

from bythebook import Ledger
from lib import CONTROL, need, verdict, wait

cluster = Ledger("ledger").init("postgres", "--log-only", "127.0.0.1", members=2)
primary, (replica,) = cluster.primary(), cluster.replicas()
if "pause" in sys.argv:
    answer = CONTROL or cluster.attempt("SELECT pg_wal_replay_pause()", member=replica)
    need(cluster.pays_within(20), "no payment")
    cluster.stop(primary, number=signal.SIGKILL)
    pays = cluster.pays_within(40)
    verdict(not pays, f"the pause gave {answer}; writes within 40 s of the primary's loss: {pays}")
answer = CONTROL or cluster.attempt("ALTER ROLE synod_store NOLOGIN")
time.sleep(10)
health = cluster.status()["health"]
cluster.stop(replica)
shutil.rmtree(f"{cluster.home(replica)}/store")
cluster.start(replica)
rebuilt = bool(wait(lambda: cluster.sql("SELECT 1", member=replica), 45, 1))
verdict(not rebuilt, f"the statement gave {answer}, and status said {health}; rebuilt within 45 s: {rebuilt}")
