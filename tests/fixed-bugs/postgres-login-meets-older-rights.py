"""A PostgreSQL replica that lags checks a login with `synod.strong_reads` against older catalogs. It refuses a new
password, overlooks a revoked `CONNECT` or membership, and misses a role's new setting. In the control it does not lag.
The login uses TLS, except in `plain`.

More cases: plain
"""

import sys
import threading

import psycopg
from lib import CONTROL, verdict, wait_for
from postgres import Postgres

STRONG = "-c synod.strong_reads=on"
TLS = "disable" if "plain" in sys.argv else "require"
cluster = Postgres().create("--lease", "3s")
replica, tools = cluster.replicas()[0], cluster.superuser()
admin = wait_for("the replica", lambda: cluster.connect(replica, **tools))
cluster.sql(
    "CREATE ROLE boss; CREATE USER clerk PASSWORD 'old' IN ROLE boss",
    "REVOKE CONNECT ON DATABASE d FROM PUBLIC; GRANT CONNECT ON DATABASE d TO clerk",
    **tools,
)


def log_in(options):
    try:
        with cluster.connect(replica, "clerk", "new", options=f"{STRONG} {options}", sslmode=TLS) as session:
            return session.execute("SHOW search_path").fetchone()[0]
    except psycopg.OperationalError:
        return "refused"


missed = []
for change, options, expected in (
    ("ALTER USER clerk PASSWORD 'new'", "-c search_path=own", "own"),
    ("ALTER USER clerk SET search_path = other", "", "other"),
    ("REVOKE boss FROM clerk", "-c role=boss", "refused"),
    ("REVOKE CONNECT ON DATABASE d FROM clerk", "", "refused"),
):
    if CONTROL:
        cluster.sql(change, **tools)
    cluster.sql("SELECT 1", member=replica, options=STRONG, **tools)
    if not CONTROL:
        admin.execute("SELECT pg_wal_replay_pause()")
        wait_for("the pause", lambda: admin.execute("SELECT pg_get_wal_replay_pause_state()").fetchone() == ("paused",))
        cluster.sql(change, **tools)
    resuming = threading.Timer(2, admin.execute, ["SELECT pg_wal_replay_resume()"])
    resuming.start()
    if log_in(options) != expected:
        missed.append(change)
    resuming.join()
verdict(missed, f"logins have missed {missed}")
