"""A closed PostgreSQL server that is promoted acknowledges the writes of an application that has changed no setting.

The old server has `ALTER ROLE app SET synchronous_commit = local`, which outranks the closing's `ALTER SYSTEM`. The application
begins with `BEGIN READ WRITE`, as a driver does that is told that a transaction is not read-only. After the cut-over, a failover
manager promotes the old server.

Expected: the cut-over refuses, or only the cluster takes writes. The control lacks the role's setting. In its place:

    option    the server has `-c synchronous_commit=local` on its command line, as a container may
    database  the database has that setting

More cases: option, database
"""

import contextlib
import sys
import threading

import psycopg
from lib import need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
if "option" in sys.argv:
    succeed(old.pg_ctl("restart", "-o", "-c synchronous_commit=local"))
if "database" in sys.argv:
    old.sql("ALTER DATABASE d SET synchronous_commit = 'OFF'")
if not sys.argv[3:]:
    old.sql("ALTER ROLE app SET synchronous_commit = local")
cluster, (status, said) = old.lay_out()
if not status:
    old.start_members(cluster)
    need(old.has_caught_up(), "the members do not follow")
    status, said = old.hand_over()
if status:
    need("cannot be adopted" in said and "synchronous_commit" in said, said)
    verdict(False, said)
wait_for("the cluster", lambda: as_app(cluster, "INSERT INTO payment VALUES (1) RETURNING id"))
succeed(old.pg_ctl("promote"))
acknowledged = threading.Event()


def pay():
    with contextlib.suppress(psycopg.Error), old.connect("app") as session:
        session.read_only = False
        with session.transaction():
            session.execute("INSERT INTO payment VALUES (2)")
        acknowledged.set()


threading.Thread(target=pay, daemon=True).start()
is_acknowledged = bool(wait(acknowledged.is_set, 10))
verdict(
    is_acknowledged,
    f"the old server has acknowledged payment 2: {is_acknowledged}; the cluster has {as_app(cluster, 'TABLE payment')}",
)
