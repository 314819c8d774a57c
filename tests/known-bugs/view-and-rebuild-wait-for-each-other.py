"""One replica is down, and the other needs a checkpoint. A CREATE VIEW waits for that replica, whose checkpoint waits
for the view's lock.

It depends on timing.
"""

import contextlib
import threading
import time

import pymysql
from lib import ACCOUNTS, CONTROL, SHORT_LOG, Cluster, one_line, run, verdict, wait

cluster = Cluster().create(**SHORT_LOG)
cluster.sql(ACCOUNTS)
cluster.trim()
primary, (empty, down) = cluster.roles()
cluster.kill(f"m{down}/store")
cluster.lose_rows(empty)


def migrate():
    with contextlib.suppress(pymysql.Error), cluster.connect(timeout=200) as session:
        while run(session, "CREATE OR REPLACE VIEW v AS SELECT 1") == () and not is_rebuilt():
            time.sleep(0.02)


is_rebuilt = lambda: "its rows have been replaced" in cluster.output(empty)
if not CONTROL:
    threading.Thread(target=migrate, daemon=True).start()
cluster.start(empty, parts=["store"])
if wait(is_rebuilt, 80):
    verdict(False, "the member was rebuilt")
waits = cluster.sql(
    "SELECT time, state, LEFT(info, 30) FROM information_schema.processlist "
    "WHERE info LIKE 'CREATE%' OR info LIKE 'BACKUP%'",
    member=primary,
    user=None,
)
verdict(True, f"no checkpoint in 80 s, so one copy is left; on the primary: {one_line(waits)}")
