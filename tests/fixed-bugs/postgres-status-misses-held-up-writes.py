"""On PostgreSQL, status, `/health` and the alert's metric all say that things are well while nothing can commit.

Steps: one session holds a lock for which all writers wait. With the case `connections`, idle sessions use up the primary's
connections instead. Nothing commits for 15 s.

Expected: status names "a session's lock" or "a lack of connections", as "Writes held up" in incidents.md says.
The bug: `healthy`, `/health` passes, and `synod_store_writes_held_seconds` is 0, so `SynodWritesHeldUp` cannot fire.

With `control` the same is done on MariaDB.

More cases: connections
"""

import contextlib
import re
import sys
import threading
import time

from bythebook import Ledger, get
from lib import CONTROL, PORT, need, verdict

cluster = Ledger("ledger").init("mariadb" if CONTROL else "postgres", "--password", "p", start=False)
cluster.password = "p"
primary, held, answers = cluster.deploy_all().primary(), [], []
if "connections" in sys.argv:
    for _ in range(8):
        with contextlib.suppress(Exception):
            while len(held) < 200:
                held.append(cluster.connect(primary))
        time.sleep(0.5)
else:
    held.append(cluster.connect())
    for sql in ["BEGIN", "SELECT * FROM paid FOR UPDATE" if CONTROL else "LOCK TABLE paid"]:
        held[0].cursor().execute(sql)


def pay():
    while not time.sleep(0.2):
        if "connections" in sys.argv:
            with contextlib.suppress(Exception):
                held.append(cluster.connect(primary))
        else:
            answers.append(cluster.pay(timeout=40))


for _ in range(5):
    threading.Thread(target=pay, daemon=True).start()
time.sleep(15)
need(True not in answers, "a payment got through")
health, code = cluster.status()["health"], get(PORT + 40 + primary, "/health")[0]
metric = re.findall(r"^synod_store_writes_held_seconds.*", get(PORT + 40 + primary, "/metrics")[1], re.MULTILINE)
verdict(health == "healthy", f"after 15 s without a commit: {health}, /health gives {code}, {metric}")
