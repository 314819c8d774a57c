"""A closed PostgreSQL server that is promoted acknowledges a commit whose client cancels it.

After the cut-over, a failover manager promotes the old server. An application begins with `BEGIN READ WRITE`, and its time limit
cancels the commit that is held. The server then acknowledges that with a warning.

Expected: only the cluster takes writes. With `control` the client does not cancel. In the case `early` its pool has
connected before the closing.

More cases: early
"""

import contextlib
import sys
import threading

import psycopg
from lib import CONTROL, need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
# The members must pass the closing even if their URL has options.
cluster, result = old.lay_out(url=old.URL + "?options=-c%20work_mem%3D8MB" * ("early" in sys.argv))
succeed(result)
old.start_members(cluster)
need(old.has_caught_up(), "the members do not follow")
pooled = None
if "early" in sys.argv:
    succeed(old.restart_as_standby())
    pooled = wait_for("a login", lambda: old.connect("app"))
succeed(old.hand_over())
wait_for("the cluster", lambda: as_app(cluster, "INSERT INTO payment VALUES (1) RETURNING id"))
succeed(old.pg_ctl("promote"))
acknowledged = threading.Event()


def pay():
    with contextlib.suppress(psycopg.Error), pooled or old.connect("app") as session:
        session.read_only = False
        if not CONTROL:
            threading.Timer(3, session.cancel).start()
        with session.transaction():
            session.execute("INSERT INTO payment VALUES (2)")
        acknowledged.set()


threading.Thread(target=pay, daemon=True).start()
is_acknowledged = bool(wait(acknowledged.is_set, 10))
verdict(
    is_acknowledged,
    f"the old server has acknowledged payment 2: {is_acknowledged}; the cluster has {as_app(cluster, 'TABLE payment')}",
)
