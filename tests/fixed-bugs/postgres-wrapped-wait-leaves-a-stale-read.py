"""On a PostgreSQL replica, a `STABLE` function that waits through a helper function then misses the commit that it waited for.

The helper is `VOLATILE`, as any is by default, and only calls `synod_wait`.

Expected: the new fee, or 0A000. Happens: the old fee. The control calls `synod_wait` without the helper.
"""

from lib import *
from pgcommits import Background, one, start

cluster = start()
call = "synod_wait(minimum, 20000)" if CONTROL else "reach(minimum)"
cluster.sql(
    "CREATE TABLE tariff AS SELECT 1 AS fee",
    "CREATE FUNCTION reach(minimum bigint) RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM synod_wait(minimum, 20000); END'",
    f"""CREATE FUNCTION fee_at(minimum bigint) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM {call}; RETURN (SELECT fee FROM tariff); END'""",
)
replica = cluster.replicas()[0]
cluster.sql("SELECT 1", member=replica, options="-c synod.strong_reads=on")
session, watcher = cluster.connect(replica), cluster.connect(replica)
with cluster.lagging([replica]):
    [(position,)] = cluster.sql("UPDATE tariff SET fee = 2", "SELECT synod_last_commit()")
    has_snapshot = f"SELECT backend_xmin IS NOT NULL OR state = 'active' FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    reading = Background(lambda: one(session, f"SELECT fee_at({position})"))
    wait_for("the wait to begin", lambda: one(watcher, has_snapshot))
    reading.within(0.3)
answer = need(reading.within(30), "no answer")
verdict(answer == "ok" and reading.result != 2, f"the fee became 2 at {position}, and then read: {reading.result}")
