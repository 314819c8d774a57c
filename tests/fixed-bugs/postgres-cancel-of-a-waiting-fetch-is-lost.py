"""On PostgreSQL, a cancel is still lost while a strong read waits for its replica, if the request starts no query.

A slow `FETCH` at the readers' port is cancelled while its replica lags. In `prepared` it is a slow query that psycopg first
prepares, by a request of its own.

Expected: 57014. Happens: the statement runs to its end. The control has no lag.

More cases: prepared
"""

import sys
import time

from lib import CONTROL, need, verdict, wait_for
from pgcommits import Background, one, start

cluster = start(lease="12s")
wait_for("a replica", lambda: cluster.sql("SELECT synod_role()", member=10) == [("replica",)])
session, is_prepared = cluster.connect(10), "prepared" in sys.argv
need(one(session, "SELECT synod_role()") == "replica", "the session is on the primary")
if not is_prepared:
    session.execute("BEGIN; DECLARE slow CURSOR FOR SELECT pg_sleep(5)")
with cluster.lagging([] if CONTROL else cluster.replicas()):
    sql = "SELECT pg_sleep(5)" if is_prepared else "FETCH slow"
    statement = Background(lambda: session.execute(sql, prepare=is_prepared))
    time.sleep(0.5)
    session.cancel()
    time.sleep(0.3)
answer = need(statement.within(30), "no answer")
verdict(answer == "ok", f"the cancelled statement got: {answer}")
