"""On PostgreSQL, the router holds a request to cancel during a switchover, so the cancelled payment commits.

More cases: reader
A payment waits for a lock as a switchover begins. Its client cancels it, and a second later the lock is released.
In `reader` there is no switchover: a slow query at the readers' port is cancelled while its replica lags.

Expected: 57014.
Happens: the statement runs to its end.
The control sends the cancel with no switchover, or no lag.
"""

from lib import *
from pgcommits import Background, one, start, waits_for_a_lock

cluster = start(lease="12s")
cluster.sql("CREATE TABLE account AS SELECT 100 AS balance")
if "reader" in sys.argv:
    wait_for("a replica", lambda: cluster.sql("SELECT synod_role()", member=10) == [("replica",)])
    session = cluster.connect(10)
    need(one(session, "SELECT synod_role()") == "replica", "the session is on the primary")
    with cluster.lagging([] if CONTROL else cluster.replicas()):
        statement = Background(lambda: session.execute("SELECT pg_sleep(5)"))
        time.sleep(0.5)
        session.cancel()
        time.sleep(0.3)
else:
    holder, session = cluster.connect(), cluster.connect()
    holder.execute("BEGIN; SELECT FROM account FOR UPDATE")
    statement = Background(lambda: session.execute("UPDATE account SET balance = 0"))
    wait_for("the payment to wait", lambda: waits_for_a_lock(cluster))
    if not CONTROL:
        idle = cluster.connect()
        spawn("switchover.out", SYNOD, "switchover", "--dir", cluster.dir)
        wait_for("the switchover to begin", lambda: Background(lambda: idle.execute("SELECT 1")).within(5) != "ok")
    Background(session.cancel)
    statement.within(1)
    holder.execute("ROLLBACK")
answer = need(statement.within(30), "no answer")
verdict(answer == "ok", f"the cancelled statement got: {answer}")
