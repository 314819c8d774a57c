"""The old PostgreSQL is promoted before `synod cut-over` has returned. A login that began before the closing then writes there.

Expected: only the cluster takes writes. In the control the login begins after the closing. It is played on request.
"""

import threading

import psycopg
from lib import CONTROL, need, succeed, verdict, wait_for
from moving import Relay, as_app, followed_postgres
from pgcommits import Background

old, cluster = followed_postgres()
begun, promoted = threading.Event(), threading.Event()
Relay().see = lambda request: begun.set() or promoted.wait()


def pay():
    with psycopg.connect(f"postgresql://app:secret@127.0.0.1:{Relay.PORT}/d", autocommit=True) as session:
        session.execute(
            "BEGIN READ WRITE; SET LOCAL synchronous_commit = local; INSERT INTO payment VALUES (2); COMMIT"
        )


succeed(old.hand_over() if CONTROL else old.restart_as_standby())
payment = Background(pay)
need(begun.wait(30), "the login has not begun")
if not CONTROL:
    Background(old.hand_over)
wait_for("the cluster to take writes", lambda: as_app(cluster, "INSERT INTO payment VALUES (1) RETURNING id"))
succeed(old.pg_ctl("promote"))
promoted.set()
verdict(payment.within(10) == "ok", f"both have been sent a payment, and the old server's answer is {payment.answer}")
