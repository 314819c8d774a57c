"""A login that has begun before the closing of a PostgreSQL server, and ends after it, gets in.

The server is then promoted, and acknowledges that session's `READ WRITE` transaction with `synchronous_commit = local`.

Expected: only the cluster takes writes. With `control` the login begins after the closing.

It is played on request.
"""

import contextlib
import threading

import psycopg
from lib import CONTROL, need, succeed, verdict
from moving import Relay, followed_postgres

old, _ = followed_postgres()
begun, promoted, acknowledged = (threading.Event() for _ in range(3))
Relay().see = lambda request: begun.set() or promoted.wait()


def pay():
    url = f"postgresql://app:secret@127.0.0.1:{Relay.PORT}/d"
    with contextlib.suppress(psycopg.Error), psycopg.connect(url, options="-c synchronous_commit=local") as session:
        session.read_only = False
        session.execute("INSERT INTO payment VALUES (2)")
        session.commit()
        acknowledged.set()


succeed(old.hand_over() if CONTROL else old.restart_as_standby())
threading.Thread(target=pay, daemon=True).start()
need(begun.wait(30), "the login has not begun")
succeed(old.hand_over())
succeed(old.pg_ctl("promote"))
promoted.set()
verdict(acknowledged.wait(10), f"the old server has acknowledged the payment: {acknowledged.is_set()}")
