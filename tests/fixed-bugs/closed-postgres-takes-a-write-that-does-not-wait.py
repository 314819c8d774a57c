"""A closed PostgreSQL server that is promoted still acknowledges a `READ WRITE` transaction with `synchronous_commit = local`.

The cut-over refuses that setting only where it sees it. The cases:

    (none)  it is in the application's connection string
    local   a trigger runs `SET LOCAL synchronous_commit`, and the application sets nothing
    masked  it is on the server's command line, and the superuser's role has `on`, which hides that from `pg_settings`

Expected: the cut-over refuses, or only the cluster takes writes. The control has no such setting.

More cases: local, masked
"""

import contextlib
import sys
import threading

import psycopg
from lib import need, succeed, verdict, wait, wait_for
from moving import OldPostgres, as_app

old = OldPostgres()
old.sql("CREATE TABLE payment (id int)", user="app")
options = "" if sys.argv[3:] else "-c synchronous_commit=local"
if "local" in sys.argv:
    old.sql(
        "CREATE FUNCTION quick() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL synchronous_commit = local; RETURN NULL; END'",
        "CREATE TRIGGER quick AFTER INSERT ON payment EXECUTE FUNCTION quick()",
        user="app",
    )
if "masked" in sys.argv:
    old.sql("ALTER ROLE postgres SET synchronous_commit = on")
    succeed(old.pg_ctl("restart", "-o", "-c synchronous_commit=local"))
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
    with contextlib.suppress(psycopg.Error), old.connect("app", options=options) as session:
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
