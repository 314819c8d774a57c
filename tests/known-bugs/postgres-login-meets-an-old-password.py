"""A PostgreSQL replica that lags lets a session with `synod.strong_reads` in by a password that has been replaced.
In the control it does not lag.

It is played on request.
"""

import threading

import psycopg
from lib import CONTROL, need, verdict, wait_for
from postgres import Postgres

cluster = Postgres().create("--lease", "3s")
replica, tools = cluster.replicas()[0], cluster.superuser()
strong = dict(member=replica, options="-c synod.strong_reads=on")
wait_for("the replica", lambda: cluster.sql("SELECT 1", **strong))
if not CONTROL:
    cluster.sql("SELECT pg_wal_replay_pause()", member=replica, **tools)
cluster.sql("ALTER ROLE u PASSWORD 'new'")
if CONTROL:
    cluster.sql("SELECT 1", **strong, **tools)
# The login waits for replay, but only after its password has been checked.
threading.Timer(2, lambda: cluster.sql("SELECT pg_wal_replay_resume()", member=replica, **tools)).start()
try:
    cluster.connect(**strong)
except psycopg.OperationalError as error:
    need("password authentication failed" in str(error), error)
    verdict(False, error)
verdict(True, "the old password was accepted")
