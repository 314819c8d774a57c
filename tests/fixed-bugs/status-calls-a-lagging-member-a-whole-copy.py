"""Without a majority, status says that members which lack acknowledged commits hold all the data.

Steps: three voters and two standbys. The standbys are down while 20 payments are acknowledged. Then the voters go down, and
the standbys start. With the case `voter` there are no standbys, and the one survivor is a voter that was down.

Expected: status claims no whole copy. The runbook says to "check the `copy` column before you erase anything".
Seen: `copy yes`, a lag of 0.0 s, and "It can lose 1 more member and keep all its data". No member that answers has the payments.

With `control` the survivors were up for the payments, and so have them.

More cases: voter
"""

import signal
import sys
import time

from bythebook import Ledger
from lib import CONTROL, verdict, wait_for

with_standbys = "voter" not in sys.argv
cluster = Ledger("ledger").init("rowstore", *(["--standbys", "127.0.0.1,127.0.0.1"] if with_standbys else []))
survivors = [4, 5] if with_standbys else cluster.replicas()[:1]
time.sleep(2)
if not CONTROL:
    cluster.stop(*survivors)
last = [cluster.commit(f"INSERT INTO paid VALUES ({number})") for number in range(20)][-1]
time.sleep(2)
cluster.stop(*set(cluster.members) - set(survivors), number=signal.SIGKILL)
cluster.start(*survivors)
answering = lambda: [it for it in cluster.status()["members"] if it["applied"] is not None]
wait_for("the survivors", lambda: len(answering()) == len(survivors))
time.sleep(6)
status = cluster.status()
wrong = {it["id"]: it["applied"] for it in answering() if it["copy"] and max(it["chosen"], it["applied"]) < last}
claims = status["survives"]["data"] is not None and all(it["applied"] < last for it in answering())
said = [line for line in cluster.synod("status").splitlines() if "data" in line]
verdict(wrong or claims, f"position {last} was acknowledged; `copy yes` below it: {wrong}; status says {said}")
