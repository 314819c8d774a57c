"""On a PostgreSQL replica at `READ COMMITTED`, the statement after `synod_wait` misses the commit that was waited for.

More cases: transaction, stable
A function that gives a fee is replaced while the replica lags. A session that has called it before sends
`SELECT synod_wait(POSITION, ...); SELECT fee()`. In `transaction` those are two requests after a `BEGIN`.
In `stable` a row is changed instead, and a `STABLE` function waits in one statement and reads the row in the next.

Expected: the new fee, or a refusal.
Happens: the wait succeeds, and the fee is the old one.
The control sends the wait as a request of its own.
"""

from lib import *
from pgcommits import Background, one, start

cluster = start()
cluster.sql(
    "CREATE TABLE tariff AS SELECT 1 AS fee",
    "CREATE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
    """CREATE FUNCTION fee_at(minimum bigint) RETURNS int STABLE LANGUAGE plpgsql
       AS 'BEGIN PERFORM synod_wait(minimum, 20000); RETURN (SELECT fee FROM tariff); END'""",
)
replica = cluster.replicas()[0]
cluster.sql("SELECT 1", member=replica, options="-c synod.strong_reads=on")
session, watcher = cluster.connect(replica), cluster.connect(replica)


def fee_at(position):
    if CONTROL:
        session.execute(f"SELECT synod_wait({position}, 20000)")
    if "stable" in sys.argv:
        return one(session, f"SELECT fee_at({position})")
    if "transaction" in sys.argv:
        with session.transaction():
            session.execute(f"SELECT synod_wait({position}, 20000)")
            return one(session, "SELECT fee()")
    results = session.execute(f"SELECT synod_wait({position}, 20000); SELECT fee()")
    results.nextset()
    return results.fetchone()[0]


need(fee_at(1) == 1, "the first fee is wrong")
change = "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'"
with cluster.lagging([replica]):
    change = "UPDATE tariff SET fee = 2" if "stable" in sys.argv else change
    [(position,)] = cluster.sql(change, "SELECT synod_last_commit()")
    is_active = f"SELECT state = 'active' FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    reading = Background(lambda: fee_at(position))
    wait_for("the wait to begin", lambda: one(watcher, is_active))
answer = need(reading.within(30), "no answer")
verdict(answer == "ok" and reading.result != 2, f"the fee became 2 at {position}, and then read: {reading.result}")
