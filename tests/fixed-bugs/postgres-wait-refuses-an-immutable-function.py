"""On a PostgreSQL replica that lags, a `VOLATILE` function that waits and reads gets 0A000 if it then calls an `IMMUTABLE` one.

That helper only formats a number, by a `SELECT` of no table.

Expected: the new balance. Seen: 0A000, whenever there was something to wait for. The control calls no helper.
"""

from lib import ACCOUNTS, CONTROL, need, verdict, wait_for
from pgcommits import Background, one, start

cluster = start()
cluster.sql(
    ACCOUNTS,
    """CREATE FUNCTION shown(cents int) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE result text; BEGIN SELECT cents::text INTO result; RETURN result; END'""",
    f"""CREATE FUNCTION balance_at(minimum bigint) RETURNS text LANGUAGE plpgsql AS 'DECLARE cents int; BEGIN
        PERFORM synod_wait(minimum, 20000);
        SELECT balance INTO cents FROM account WHERE id = 1;
        RETURN {"cents" if CONTROL else "shown(cents)"}; END'""",
)
replica = cluster.replicas()[0]
cluster.sql("SELECT 1", member=replica, options="-c synod.strong_reads=on")
session, watcher = cluster.connect(replica), cluster.connect(replica)
with cluster.lagging([replica]):
    [(position,)] = cluster.sql("UPDATE account SET balance = 2", "SELECT synod_last_commit()")
    is_active = f"SELECT state = 'active' FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    reading = Background(lambda: one(session, f"SELECT balance_at({position})"))
    wait_for("the wait to begin", lambda: one(watcher, is_active))
    reading.within(0.03)
answer = need(reading.within(30), "no answer")
verdict(answer == "0A000" or (answer == "ok" and reading.result != "2"), f"the answer was {answer}: {reading.result}")
