"""`synod_wait` succeeds, and the next statement misses a commit up to that position.

The database has `default_transaction_isolation = 'repeatable read'`. A replica lags for half a second. A client commits a
balance on the primary, and sends the replica one pipeline, with no `BEGIN`: `SELECT synod_wait(POSITION, 10000)`, and the
read. With the case `function`, a PL/pgSQL function does both.

Expected: the new balance, or a refusal.
Happens: the wait returns the position, and the read gives the old balance. The control is at `READ COMMITTED`.

More cases: function
"""

import sys
import time

from lib import CONTROL, need, verdict
from pgcommits import Background, one, start

READ = "SELECT balance FROM account"
cluster = start()
cluster.sql(
    f"ALTER DATABASE d SET default_transaction_isolation = '{'read committed' if CONTROL else 'repeatable read'}'"
)
before = cluster.commit(
    f"""CREATE TABLE account AS SELECT 100 balance;
    CREATE FUNCTION balance_at(wanted bigint) RETURNS int LANGUAGE plpgsql
    AS $$ BEGIN PERFORM synod_wait(wanted, 10000); RETURN ({READ}); END $$"""
)
replica = cluster.replicas()[0]
cluster.sql(f"SELECT synod_wait({before}, 30000)", member=replica)
reader = cluster.connect(replica)


def wait_and_read():
    if "function" in sys.argv:
        return one(reader, "SELECT balance_at(%s)", position)
    with reader.pipeline():
        reader.execute("SELECT synod_wait(%s, 10000)", [position])
        read = reader.execute(READ)
    return read.fetchone()[0]


with cluster.lagging([replica]):
    position = cluster.commit("UPDATE account SET balance = 20")
    read = Background(wait_and_read)
    time.sleep(0.5)
need(read.within(30), "the read got no answer")
verdict(
    read.result == 100,
    f"the balance is 20 from position {position} on; after waiting for that, the read got {read.result}",
)
